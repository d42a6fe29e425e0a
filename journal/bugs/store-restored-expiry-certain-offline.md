# A restored sender ruled out the arrival of a message that was read

**Found by.** An independent tester (a model).

**How it showed.** During an outage, a message that had been retried after the backup had `may_have_arrived: false`.

**Cause.** Only the peer's answer showed the lost retry.

**Fix.** After a start that may be from an old copy, earlier expired messages have the flag until the peer answers.

**Attempts and cost.** A power loss sets it too, for that time.

**Test.** `BulkRebootTest.RestoredSenderRulesOutNoArrivalUntilItsPeerAnswers`; the case of this name.
