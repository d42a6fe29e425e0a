# A wiped receiver got stale messages

**Found by.** An independent tester (a model).

**How it showed.** Delivered messages were sent again long after their lifetime.

**Cause.** They were resent without an expiry.

**Fix.** They keep their expiry, and are then `expired`.

**Attempts and cost.** They need a retry.

**Test.** `BulkRecoveryTest.WipedReceiverGetsOnlyMessagesWithinTheirLifetime`.
