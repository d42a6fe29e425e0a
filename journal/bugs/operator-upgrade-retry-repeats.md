# A retry during the upgrade repeated a message

**Found by.** An independent tester (a model).

**How it showed.** In about one pair of six, an acknowledged message arrived again.

**Cause.** The receiver's first Ack advanced the watermark from which it learns what format 1 had forgotten.

**Fix.** It reports nothing consumed until it has seen that watermark.

**Attempts and cost.** None.

**Test.** `BulkMigrationTest.ConsumedWatermarkWaitsUntilTheReceiverHasSeenIt`; the case of this name.
