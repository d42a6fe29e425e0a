# The count of expired messages was lost

**Found by.** An independent tester (a model).

**How it showed.** It was missing after a restart with over 512 streams, and after a restore of the receiver.

**Cause.** It lived in an epoch that was evicted, or only on the lost disk.

**Fix.** A finished epoch leaves its marks in a table. The sender announces how many messages follow the last acknowledged one.

**Attempts and cost.** After a restore that spans several runs of the sender, the count can be too high.

**Test.** `BulkStreamRecordTest.ExpiredCountSurvivesARestoreOrAWipeOfTheReceiver`,
`ThousandsOfExpiredStreamsBlockNothingAndKeepTheirCounts`; the cases `store-expired-count-dropped`,
`operator-restored-receiver-expired-count`.
