# A false gap with over 256 streams

**Found by.** An independent tester (a model).

**How it showed.** 44 of 300 streams had `Kestrel-Gap` after a restart.

**Cause.** A stream's previous epoch was looked for only in memory.

**Fix.** Both sides also look among the finished epochs.

**Attempts and cost.** One index.

**Test.** `BulkStreamRecordTest.GapIsMarkedOnlyAfterALossHoweverManyStreamsThereAre`; the cases `store-false-gap`,
`record-false-gap`.
