# What became of the exceptions in the manual of 0.1.0

A reviewer (a model) listed 29 places where that manual promised less than the requirements, as W1 to W29. Most had been written after a failing run. Each is now removed with
its bug, forced by physics, or a [known issue](../README.md#known-issues).

| ID | The exception | Outcome |
| --- | --- | --- |
| W1 | The radio alone misses P1 with larger commands, or in half duplex. | Known issues MISS63 and MISS7. Above 98 bytes at 50 Hz and 30% loss, [capacity](../docs/promises.md#the-envelope-of-p1) forces it. |
| W2 | Fades break P1. | Forced on one link, once fades average over 12 ms at 30% loss. On several links it is not: MISS64. |
| W3 | P1 fails on a loaded only link, and when its rate falls. | Known issues MISS6 and MISS65. |
| W4 | From 55 to 70 ms of delay, possibly no command arrives. | [Removed](bugs/hang1-to-hang4-deadline-cliff.md). |
| W5 | A SiK radio with default settings cannot meet 80 ms. | Forced: [a turn](../docs/deployment.md#serial-radios) is longer than the deadline. A tuned one is MISS7. |
| W6 | A radio's stalls and rate probes cost commands. | Known issue MISS7. |
| W7 | Half-duplex and multipoint radios, a falling link and relays miss P1 narrowly. | Known issues MISS7 and MISS65. |
| W8 | A relayed route with little time left does not always keep P1. | Known issue MISS7. |
| W9 | A command flow is policed to 400 kbit/s. | Known issue MISS32. |
| W10 | A new or slower path delivers no commands for 4 to 32 s. | [Removed](bugs/hang1-to-hang4-deadline-cliff.md). |
| W11 | After 320 ms of silence a link counts as failed, and commands may be older than 80 ms. | Forced: a long fade cannot be told from a failure, after which the satellite must carry them. |
| W12 | "Never late" assumes bounded drift, an asymmetry of 2:1, and little queue in the lowest round trip. | The asymmetry is [removed](deadline-rule.md). Drift is forced: without a bound on it, no clock measures an age. The queue is WRONG10. |
| W13 | "Never late" assumes that the host does not stall in the write. | [Forced](bugs/w13-w16-age-limits.md), and counted in the status. |
| W14 | Long asymmetric paths can deliver late. | [Removed](deadline-rule.md) up to a round trip of 450 ms. Beyond it, one fast direction cannot be detected without a second link or synchronized clocks. |
| W15 | With a slow way back, commands resume 6 s after a restart, and other classes never. | All classes resume. The remaining wait is HANG85. |
| W16 | The age starts at the daemon's read. | [Removed](bugs/w13-w16-age-limits.md): it starts in the kernel. |
| W17 | A message can expire instead of arriving, also early after a clock jump. | The lifetime is a requirement. Early expiry is [removed](bugs/w17-clock-jump.md) where a peer's clock can measure the time; the rest is [marked](unverified-answers.md). |
| W18 | A sender's lost disk loses messages, and the gap is not always marked. | The loss of the only copy is forced. The gap is [marked](bugs/w18-unmarked-gap.md), at least as unverified. |
| W19 | A receiver's lost disk can repeat acknowledged messages. | The timeouts are [removed](bugs/wrong5-receiver-rollback.md), at the cost of a closed inbox after a power loss. An acknowledgement that only the lost disk held is forced, and that repeat is marked. |
| W20 | A restored sender can deliver a message twice. | Removed while either disk keeps the record. After the loss of both, the repeat [is marked](bugs/store-repost-after-two-disk-losses-unmarked.md), or the start of the stream is. |
| W21 | The store needs a device that completes syncs. | Forced: no program can keep what a device only claims to have written. |
| W22 | A post may be stored despite a 503, and keys are forgotten after a day. | Forgetting is [removed](bugs/w22-key-retention.md). A failed sync leaves the outcome unknown, and a repeat with the key is safe. |
| W23 | A full disk refuses reads and acknowledgements. | [Removed](bugs/w23-disk-stays-full.md), except for HANG48. |
| W24 | By default, parity does not cover the loss of a link. | Resends cover it, and the status [says which applies](bugs/w24-protection-status.md). `survive_link_loss` stays off, because on two links it doubles the video. |
| W25 | Useful delivery falls 24% below its peak, and commands miss P1 among hundreds of pairs. | See the [load sweep](../docs/results.md#load-sweep). The commands are MISS34. |
| W26 | Where each node has its own queue, bulk does not yield to video. | [Removed](capacity-allocation.md). |
| W27 | The checkers excuse the first second of a link, judge it by both directions, and round misses up. | They [judge by direction](bugs/test2-checkers.md). The first second is in the definition of a fast link. The audit still rounds up for each pair, and also checks the fleet's sum. |
| W28 | `ctest` runs the audit without its timing checks. | It still does, because a busy host fails them. The simulations make those checks in virtual time, and the three failures have scenarios. |
| W29 | No figure comes from real radios. | True, and in the README's limits. |
