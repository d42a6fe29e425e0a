# After a reboot, a message past its lifetime read `stored`

**Found by.** An independent tester (a model).

**How it showed.** With correct clocks and the peer away, a retry skipped messages that then expired at the first contact.

**Cause.** To survive a [clock jump](w17-clock-jump.md), no downtime counted until the peer answered.

**Fix, in part.** `remaining_lifetime_ms` counts the downtime.

**Attempts.** Counting the downtime at once if the clock had agreed with the peer's passed this case, and failed `store-clock-jump-expires-early`. That cannot be avoided: in both cases a sender
that has met its peer boots out of range, with its wall clock past the lifetime, and one requires `stored` and the other `expired`. The state therefore stays `stored`, which is
late by up to one lifetime but never withdrawn. Letting a retry take such messages anyway moved messages that had never read `expired` after a forward jump, and the random
test showed them out of order.

**Test.** `BulkPeerClockTest.RemainingLifetimeCountsADowntimeThatThePeerHasNotConfirmed`. The case of this name still fails on the state.

**The same holds for `remaining_lifetime_ms`** (`store-remaining-lifetime-after-clock-jump`). Until the peer answers, a jump of the wall clock between boots equals a longer or shorter downtime, so the figure is off by the jump.
In a record check (a model), all 46 wrong figures came before the first contact after a reboot, or within a second of it.
