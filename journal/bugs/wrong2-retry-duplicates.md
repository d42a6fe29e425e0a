# A retry and a rollback repeated messages

**Found by.** An independent tester (a model).

**How it showed.** Every retried message arrived twice.

**Cause.** Only the sender knew a retry's identity.

**Fix.** The id travels with the retry, and the receiver discards a second copy.

**Attempts and cost.** A table of acknowledged ids.

**Test.** `BulkRecoveryTest.RetryBeforeOrAfterARollbackOfTheSenderMakesNoCopy`; the case `data-retry-duplicates`.
