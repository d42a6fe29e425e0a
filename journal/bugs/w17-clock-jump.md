# A clock jump between boots expired messages (W17, LOSS31)

**Found by.** A review of the manual (a model).

**How it showed.** A message is `expired` seconds after its post. After a backward jump, a stale one is delivered.

**Cause.** Only the wall clock measured the time without power.

**Fix.** Each session names its boot, and the sender keeps a reading of the peer's monotonic clock. After a reboot the downtime
does not count until the peer answers, which precedes any sending. The peer's clock then overrides a wall clock that is over 2 s off.
Without such a reading, the wall clock is read again at that moment, so it counts if NTP or GNSS has set it back since the boot.
Counting forward steps too let a wrong one expire messages.
The correction is kept with each epoch, so no row is rewritten and later messages are not affected.

**Attempts and cost.** Counting no downtime would deliver stale messages. Asking any peer was rejected, since one peer could then expire the
messages to another. The ids replace the first Credit frame of a store with ample space, and cost a smaller one 11 bytes
for each session. Adding 18 bytes to every session changed which seeds of several marginal scenarios fail. After a long stop with the peer away, an expiry is reported up to one lifetime late.

**Test.** `BulkPeerClockTest`; the case `store-clock-jump-expires-early`. [A later step forward](store-stale-after-boot-without-rtc.md) lengthens the downtime
of a sender without a real-time clock. Letting the peer's wall clock shorten it delivered stale messages, and was undone.

**Why the rest cannot be fixed** (`store-clock-jump-both-reboot`). Both nodes reboot, so no monotonic clock spans the downtime. Compare two histories:

| | Real downtime | Sender's wall clock | Receiver's wall clock |
| --- | --- | --- | --- |
| A | 5 s | Jumps an hour ahead | Correct |
| B | An hour and 5 s | Correct | Has no battery, and resumes at its stop |

In both, the sender's clock has advanced by an hour and 5 s and the receiver's by 5 s, and both disks are the same. The brief requires delivery in A, and
forbids it in B as stale data. A program that sees the same input answers both alike. Taking the smaller measurement would pass the case, and would deliver
yesterday's orders in B, which is the more common history. An early expiry is reported and can be retried, so that is what remains. The same holds for a peer that was never met.

**Checked** by a second engineer (a model) against the code. The sender's inputs after the reboot are its header, its wall clock, and the peer's boot hash and clocks. A and B agree in all of them, and
`BulkUnverifiedTest.ExpiryByAWallClockAloneStaysMarkedUntilTheRetry` runs both on the sender. A sender without a real-time clock that is set after the reboot has the same pair: the step is an old lag in one history, and
the downtime in the other.

A third node that has not rebooted could report the downtime, and the argument for the pair does not cover that. Its report is no proof either: a true hour and a false report of an hour look the same, and one faulty
or stolen node could then expire, or revive, the messages to every other. It is not used.

**Closed as a limit.** The expired message has `lifetime_unverified`, and a retry sends it. [The marks](../unverified-answers.md) are described together.

**Verdict** of an independent checker (a model): LOSS31 is a limit. The histories cover a peer that has rebooted, one that was never met, and a clock that is set after the reboot. Against a third node's clock the argument holds
only because a node may be faulty. Each path to `expired` stores the mark from the epoch's bounds, and the case and its control pass with real daemons.
