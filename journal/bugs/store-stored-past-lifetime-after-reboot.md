# After a reboot, a message past its lifetime read `stored`

**Found by.** An independent tester (a model).

**How it showed.** With correct clocks and the peer away, a retry skipped messages that then expired at the first contact.

**Cause.** To survive a [clock jump](w17-clock-jump.md), no downtime counted until the peer answered.

**Fix, in part.** `remaining_lifetime_ms` counts the downtime, and a retry takes the messages that have expired by the wall clock. If the peer then proves that clock
wrong, those that the retry left are stored again.

**Attempts.** Counting the downtime at once if the clock had agreed with the peer's passed this case, and failed `store-clock-jump-expires-early`. That cannot be avoided: in both cases a sender
that has met its peer boots out of range, with its wall clock past the lifetime, and one requires `stored` and the other `expired`. The state therefore stays `stored`, which is
late by up to one lifetime but never withdrawn. Applying the peer's reading after its Acks left skipped messages with a lifetime; the random test showed that as a store that did not drain.

**Cost.** After a forward jump, a retry before the first contact moves messages whose lifetime had not ended.

**Test.** `BulkLaggingClockTest.RetryTakesAMessageWhoseLifetimeEndedWithoutPower` and `BacklogThatAWrongClockExpiredIsStoredAgain`. The case of this name still fails on the state.
