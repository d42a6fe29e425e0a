# Two full outboxes could not drain

**Found by.** An independent tester (a model).

**How it showed.** 0 of 188 messages arrived.

**Cause.** The outbox left room below the quota, but not on the disk.

**Fix.** It leaves an eighth of its size or its mean message, up to 4 MiB.

**Attempts and cost.** Leaving its whole size halved what a 12 MB disk holds, and was dropped.

**Test.** `BulkSmallDiskTest.TwoNodesWhoseOutboxesFilledTheirDisksDrain`; the case `store-full-outboxes-deadlock`.
