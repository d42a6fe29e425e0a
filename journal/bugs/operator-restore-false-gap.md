# A restored receiver marked a false gap

**Found by.** An independent tester (a model).

**How it showed.** `Kestrel-Gap` appeared although the reader got every message.

**Cause.** An unknown predecessor counted as the sender's loss.

**Fix.** It counts as the receiver's own.

**Attempts and cost.** If both lose their disks, a gap can go unmarked.

**Test.** `BulkStreamRecordTest.RestoredReceiverMarksNoGapForAnEpochThatItMissed`; the case of this name.
