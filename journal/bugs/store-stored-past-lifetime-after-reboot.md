# After a reboot, a message past its lifetime read `stored`

**Found by.** An independent tester (a model).

**How it showed.** With correct clocks and the peer away, a retry skipped messages that then expired at the first contact.

**Cause.** To survive a [clock jump](w17-clock-jump.md), no downtime counted until the peer answered.

**Fix, in part.** `remaining_lifetime_ms` counts the downtime.

**Attempts.** Counting the downtime at once if the clock had agreed with the peer's passed this case, and failed `store-clock-jump-expires-early`. That cannot be avoided: in both cases a sender
that has met its peer boots out of range, with its wall clock past the lifetime, and one requires `stored` and the other `expired`. The state therefore stays `stored`, which is
late by up to one lifetime but never withdrawn. Letting a retry take such messages anyway moved messages that had never read `expired` after a forward jump, and the random
test showed them out of order.

**Test.** `BulkPeerClockTest.RemainingLifetimeCountsADowntimeThatThePeerHasNotConfirmed`.

**The same holds for `remaining_lifetime_ms`** (`store-remaining-lifetime-after-clock-jump`). Until the peer answers, a jump of the wall clock between boots equals a longer or shorter downtime, so the figure is off by the jump.
In a record check (a model), all 46 wrong figures came before the first contact after a reboot, or within a second of it.

**Checked (WRONG80)** by a second engineer (a model). In A the sender is off for 20 minutes, and in B it reboots at once and its wall clock jumps by as much. Out of range it has no other input, and A requires `expired`
where B requires `stored`. What the sender can prove alone, it already uses: the message expires once the uptime exceeds its lifetime.

**Closed as a limit.** The state has `lifetime_unverified` until the peer has measured the time ([the marks](../unverified-answers.md)). Both cases demand it, and demand its absence after a restart.

**Verdict** of an independent checker (a model): WRONG80 is a limit, for both the state and `remaining_lifetime_ms`. The mark is in each message's state and in `kestrel bulk list`. The totals in
`kestrel status` count such a message as stored, and have no mark.
