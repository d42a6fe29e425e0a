# A message that was read was said not to have arrived

**Found by.** An independent tester (a model).

**How it showed.** After the receiver's wipe it was `expired` without `may_have_arrived`.

**Cause.** Any skip counted as proof.

**Fix.** An Ack with skips says up to which posting number an earlier disk may have had them.

**Attempts and cost.** The flag also stays after a plain reboot of the receiver. The field was first sent in every Credit, and
those few bytes changed the outcome of seven simulations; it is now sent only with skips.

**Test.** `BulkLifetimeTest.WipedReceiverCannotRuleOutAnArrival`; the case `record-expired-but-read`.
