# A retry during the upgrade repeated a message

**Found by.** An independent tester (a model).

**How it showed.** In about one pair of six, an acknowledged message arrived again.

**Cause.** The receiver's first Ack advanced the watermark from which it learns what format 1 had forgotten.

**Fix.** It reports nothing consumed until it has seen that watermark.

**Attempts and cost.** None.

**Test.** `BulkMigrationTest.ConsumedWatermarkWaitsUntilTheReceiverHasSeenIt`; the case of this name.

**With a backup from before the upgrade** (a tester's lead). Three expired messages were backed up under 0.1.0, retried, read, restored and retried again. If the first retry ran
under this version, none repeated. If it ran under 0.1.0, all three did, each with `Kestrel-Possible-Repeat`, after reading `expired` without `may_have_arrived`. That receiver kept no
record of a retried id, and the restore erased the sender's, so only the mark is possible.
