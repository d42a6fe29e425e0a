# A sender without a real-time clock delivered stale messages

**Found by.** An independent tester (a model).

**How it showed.** A host booted with the time of its shutdown, and an order arrived long after its lifetime. That needed a reboot of the receiver too, or
a second reboot of the sender before the post.

**Cause.** Only a backward step of the wall clock counted as a correction, and only within one run. Of two downtimes the peer measures the sum, which was
used only as an upper bound.

**Fix.** An epoch keeps the wall clock's offset from before its unconfirmed downtime, so a later step counts, also in a later boot. A sender without a real-time clock, or
whose clock has once put a boot before the previous boot's last commit, asks for the peer's wall time. It counts its own steps forward, less the lag that it had at the last
contact. That can only lengthen the downtime.

**Attempts.** Sending the wall time in every greeting charged all pairs of a fleet for it, and changed which seeds of two marginal scenarios fail. Using the peer's wall clock
always let its jumps expire the messages of a sender whose clock was right. The peer's uptime is no lower bound, because a time namespace offsets it. New columns would not fit
the schema's page, so the offsets are further rows of `peer_clocks`. An independent reviewer (a model) found five faults in earlier versions:

| Case | Fault | Now |
| --- | --- | --- |
| `store-early-expiry-after-peer-clock-is-set` | The peer's wall time was sent once in a session. | It is repeated within 10 s of a step. |
| `store-stale-after-peer-clock-was-ahead` | The later of the two clocks counted at both ends, which could shorten the downtime. | Undone. It had prevented the early expiry when a lagging clock is set between boots, which looks the same. |
| `store-early-expiry-after-second-offline-boot` | Of two downtimes, all that the wall clock missed counted toward the later one. | Undone. A peer measures only the sum, and no rule can divide it. |
| `store-early-expiry-after-peer-clock-is-set-offline` | The peer's wall clock measured the downtime if the two had agreed, although both may have been behind. | Undone. |
| `store-stale-when-only-sender-clock-is-set` | A step forward needed the peer's confirmation. | It counts. |

**Cost.** For such a sender, 8 bytes each way in each session, a round trip after a reboot, and a wake-up of the peer's store every 10 s. A message expires early if its
clock is set after a reboot and had a lag at the post that no peer had seen.

**What remains.** If the sender's clock is not set before the contact, a message can arrive stale when the peer has rebooted too, or when it was posted between two reboots
(`store-stale-when-sender-clock-stays-behind`). So can one for a peer that was never met. That case and `store-early-expiry-after-peer-clock-is-set-offline` give the sender the same
readings, and require opposite results.

**Test.** `BulkLaggingClockTest`; the case of this name, also with `--second-boot`, and the five above.

**A bound that is not used.** The time for which a rebooted peer's daemon has run is a lower bound of the time since the last contact. It does not help when both start together, as in the case, and a spare that has run for days
under the peer's name would expire fresh messages. It was not attempted.

**The two histories (WRONG79).** In A both nodes are off for an hour, and both wall clocks resume at their stops. In B both reboot at once. A forbids the delivery, and B requires it. For a post between two reboots out of range,
A has the hour after the post and B before it, and the peer measures the same sum.

**Checked** by a second engineer (a model): `BulkUnverifiedTest.AgeIsUnverifiedIfBothNodesHaveRebooted` and the test after it run both pairs, with equal readings at the sender. The second pair proves less than was claimed:
if the sum itself is within the lifetime, the age is proven. The sender therefore keeps the bound, and not only whether it measured the time.

**Closed as a limit.** A message that arrives later than that bound allows has `Kestrel-Age-Unverified` ([the marks](../unverified-answers.md)), which the case demands.

**Verdict** of an independent checker (a model): WRONG79 is a limit. A downtime that no peer's monotonic clock spans has no upper bound in `PeerClock`, whatever the wall clock does later, so the mark covers all three parts of
the old row. With real daemons it was absent after restarts, and after a reboot of the sender alone, which the peer measured.
