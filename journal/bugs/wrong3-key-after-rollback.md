# A repeated key made a second message

**Found by.** An independent tester (a model).

**How it showed.** It happened after a rollback, or a reboot with the clock a day ahead.

**Cause.** Only the sender knew the key, and its retention followed the wall clock.

**Fix.** The key travels with the message, and retention counts uptime.

**Attempts and cost.** About 20 bytes for each keyed message.

**Test.** `BulkRecoveryTest.KeysOutlastAnyJumpOfTheWallClock`, `ReceiverDiscardsAKeyThatAWipedSenderGetsAgain`; the cases
`data-key-after-rollback`, `data-clock-jump-drops-keys`.
