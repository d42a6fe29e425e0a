# An expired message was reported as delivered

**Found by.** An independent tester (a model).

**How it showed.** It happened once more than 16 expired ranges had been forgotten.

**Cause.** A sequence outside the ranges counted as delivered.

**Fix.** The receiver reports up to where it has forgotten, and such a message is `expired` with `may_have_arrived`.

**Attempts and cost.** One field in the Ack.

**Test.** `BulkRecoveryTest.MessageWhoseFateIsForgottenIsNotReportedAsDelivered`; the case `data-expired-reported-delivered`.
