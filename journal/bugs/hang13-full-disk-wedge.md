# A large commit or a retry left the store read-only

**Found by.** An independent tester (a model).

**How it showed.** A purge got 507 for good.

**Cause.** A checkpoint could need more than the reserve, and so could a retry or a batch of deletions.

**Fix.** The database is extended before each commit. Admission leaves room for a retry, which is refused without a reserve.
Near a full disk, a batch ends after 128 page writes.

**Attempts and cost.** New pages are written twice to the page cache, and a full disk holds fewer small messages.

**Test.** `BulkSpaceTest.OutboxThatFilledTheDiskCanExpireBeRetriedAndBePurged`,
`PurgeWorksAfterAnotherProgramTakesTheFreeSpaceDuringALargeCommit`; the cases `store-full-disk-during-post`,
`store-retry-exhausts-reserve`.
