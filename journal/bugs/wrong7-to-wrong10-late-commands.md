# Commands were late on asymmetric links, crowded meshes and new paths

**Found by** the audits and by independent testers (models): commands 2 to 74 ms late on an asymmetric link (WRONG7), up
to a second late on a congested Wi-Fi mesh (WRONG8), one of 98 ms after a pause of its sender (WRONG9), and late behind
a queue that had stood since the path was created (WRONG10).

**Cause.** The old clock bound assumed at most 2:1 asymmetry, and took a silent or queued fast path for a failed one.
The cause of WRONG9 was never established.

**Fix.** [The deadline rule](../deadline-rule.md) assumes no symmetry, and an outage needs both the sender's report and
silence. The asymmetric case passes. WRONG8 and WRONG10 are rarer but not gone; see
[own-queue-taken-for-delay.md](own-queue-taken-for-delay.md).

**Tests.** `DeadlinePolicyTest`, `simulate.timing-asymmetry`, `simulate.wifi-fleet`,
`EitherSideTest.PauseDeliversNothingLate` and `RandomFaultTest`.

**Traced, not fixed.** Two overloads of a 256 kbit/s link stay late for most of a run.

| Network | Late | Cause |
| --- | --- | --- |
| 100-byte commands at 30% loss on a metered link that another program's TCP uses too | About 800 commands in 7 of 16 seeds | Once a longer delay is verified, the repeats that the longer deadline allows fill the link. Nothing verifies that delay again. |
| Commands and voice in opposite directions through a relay on one shared FIFO | Nearly all, in every seed | The other nodes do not keep silent during a probe, so it passes. |
