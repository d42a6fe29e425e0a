# A retry during an outage never expired

**Found by.** An independent tester (a model).

**How it showed.** It arrived five lifetimes later.

**Cause.** It had no lifetime, so that it could not be reported as expired after its first copy had arrived.

**Fix.** It has one. If the first copy proves delivered, an expired retry returns to that position.

**Attempts and cost.** A reviewer showed that the reader then got a count of 1; the Skip now says how many were delivered.
`RetryBeforeOrAfterARollbackOfTheSenderMakesNoCopy` waited out a lifetime after its retry, and now reconnects within it. A
pending retry from format 1 still has no lifetime.

**Test.** `BulkLifetimeTest.RetriedMessageExpiresDuringTheSameOutage`, `ExpiredRetryBecomesDeliveredIfItsFirstCopyArrived`; the
cases `record-retry-never-expires`, `store-retry-false-expired-count`.
