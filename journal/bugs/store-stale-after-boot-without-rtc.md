# A sender without a real-time clock delivered stale messages

**Found by.** An independent tester (a model).

**How it showed.** A host booted with the time of its shutdown, and an order arrived long after its lifetime. That needed a reboot of the receiver too, or
a second reboot of the sender before the post.

**Cause.** Only a backward step of the wall clock counted as a correction, and only within one run. Of two downtimes the peer measures the sum, which was
used only as an upper bound.

**Fix.** An epoch keeps the wall clock's offset from before its unconfirmed downtime, so every later step counts, also in a later boot. A forward step in the
current run counts as far as the peer's wall clock confirms it. What the wall clock missed of a sum counts toward the message's age. A sender that doubts its clock asks for the peer's
wall time. If it has no real-time clock, or its clock has once put a boot before the previous boot's last commit, the later of the two wall clocks counts at either end, because a clock
without a battery falls behind. That also prevents the early expiry when such a clock is set.

**Attempts.** Sending the wall time in every greeting charged all pairs of a fleet for it, and changed which seeds of two marginal scenarios fail. Using the peer's wall clock always let its jumps expire the messages of a sender whose clock was right, which the random test showed. The peer's
uptime is no lower bound, because a time namespace offsets it. New columns would not fit the schema's page, so the offsets are further rows of `peer_clocks`.

**Cost.** For such a sender, 8 bytes each way in each session, and a round trip after a reboot. After a sender's clock has lagged, a message that spans a reboot can expire early: by the other downtime since the last
contact, or if the peer reboots with its clock ahead. The random test's checker allows that. If both clocks lag and both nodes reboot, nothing measures the downtime.

**Test.** `BulkLaggingClockTest`; the case of this name, also with `--second-boot`.
