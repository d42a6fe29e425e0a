# A restore repeated messages after 256 epochs

**Found by.** An independent tester (a model).

**How it showed.** Acknowledged messages arrived again after either side was restored.

**Cause.** Finished epochs were deleted.

**Fix.** They stay on disk, in a number that follows `max_bytes`.

**Attempts and cost.** Disk space outside the quota, for one row for each stream and run.

**Test.** `BulkRecoveryTest.OldDiskOfEitherSideRepeatsNothingAfterManyLaterEpochs`; the cases
`operator-restored-sender-repeats`, `record-restore-after-eviction`, `store-restore-repeats-many-streams`.
