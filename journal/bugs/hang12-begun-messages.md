# Begun messages overfilled the disk

**Found by.** An independent tester (a model).

**How it showed.** 12 peers left a 32 MiB disk read-only.

**Cause.** Only written bytes were charged to the disk.

**Fix.** The unwritten rest of each begun message is charged too.

**Attempts and cost.** None.

**Test.** `BulkSmallDiskTest.ManyPeersBeginNoMoreThanTheDiskCanFinish`,
`BulkSpaceTest.OutboxLeavesTheSpaceOfAMessageThatIsArriving`; the cases `store-peers-overfill-disk`,
`store-incoming-message-takes-reserve`.
