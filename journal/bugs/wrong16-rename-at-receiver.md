# A rename at the receiver repeated messages

**Found by.** An independent tester (a model).

**How it showed.** Each message was readable under both names.

**Cause.** The new name looked like a wiped inbox.

**Fix.** As for [the sender](loss12-rename-at-sender.md).

**Attempts and cost.** None further.

**Test.** `BulkStreamRecordTest.RenameAtTheReceiverRepeatsNothing`; the case `operator-rename-at-receiver`.
