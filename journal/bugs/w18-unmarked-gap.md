# The gap after a sender's loss was not always marked

**Found by.** A review of the manual (a model).

**How it showed.** No mark appeared if the receiver had evicted the stream or never seen it.

**Cause.** Only epochs in memory were compared.

**Fix.** Finished epochs count, and a sender that knows of a loss marks each stream that it no longer knows. A sender also
knows of a loss if its commit counter is ahead of its store. A receiver detects a wipe by the store id that starts each session.

**Attempts and cost.** Marking unknown streams for ever would give every new stream a false gap, so it
ends after 24 hours. **Partly open:** a copy that is restored across a reboot cannot be told from a power loss, and a wipe before
the first contact leaves no record anywhere.

**Test.** `BulkStreamRecordTest.GapIsMarkedOnlyAfterALossHoweverManyStreamsThereAre`,
`BulkRebootTest.StreamThatThePeerNeverSawFollowsAGapAfterAWipeOrARestore`; the case `store-wipe-unmarked-new-stream`. The case
`store-restore-unmarked-after-reboot` still fails.

**After review** (a model). A read-only start hid the rollback (`store-read-only-start-hides-rollback`).
