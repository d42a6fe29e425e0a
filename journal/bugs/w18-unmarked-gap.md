# The gap after a sender's loss was not always marked

**Found by.** A review of the manual (a model).

**How it showed.** No mark appeared if the receiver had evicted the stream or never seen it.

**Cause.** Only epochs in memory were compared.

**Fix.** Finished epochs count, and a sender that knows of a loss marks each stream that it no longer knows.

**Attempts and cost.** **Partly open.** After a wipe or a restore, messages of which no disk has a record leave no mark.

**Test.** `BulkStreamRecordTest.GapIsMarkedOnlyAfterALossHoweverManyStreamsThereAre`. The case `store-wipe-unmarked-new-stream`
still fails.
