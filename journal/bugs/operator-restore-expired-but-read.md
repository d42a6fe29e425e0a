# A restored sender denied an arrival

**Found by.** An independent tester (a model).

**How it showed.** A message that had been retried and read was `expired` without `may_have_arrived`.

**Cause.** The sender had forgotten its retry.

**Fix.** The receiver names the last retry that it got. A sender that does not know it flags all older expired messages.

**Attempts and cost.** Some that never arrived are flagged too.

**Test.** `BulkStreamRecordTest.RestoredSenderCannotRuleOutARetryThatItHasForgotten`; the case of this name.
