# The radio alone misses P1 with larger commands at 30% loss

**Found by** the developers, in [the envelope](../../docs/promises.md#the-envelope-of-p1). It is worse than in 0.1.0, where 50 Hz commands of 23 bytes missed 0.05% and now miss 0.17%.

**Cause.** Without synchronized clocks, a packet is provably on time only within 77 ms less the delay of the way back, which is 15 ms here. 0.1.0 assumed an asymmetry
of at most 2:1 and accepted 69 ms, at the price of [late commands](wrong7-to-wrong10-late-commands.md). The radio is full, with 3.65 frames for each command, so the lost 7 ms are one repair
fewer. Of 250 missed commands, the receiver discarded 170.

**Attempts.** Missed commands of 249,800, with 23 bytes at 30% loss, simulated:

| Change to the repairs | Missed |
| --- | --- |
| None | 414 |
| The oldest packet is repeated by itself in its last 6 ms, or 12 ms | 883, 2,060 |
| Parity leaves out the newest packet while the oldest has under 8 ms, or 20 ms | 524, 596 |
| Parity leaves out a packet in its last 3 or 6 ms | 448 |

The guess was that younger packets in a parity window kept the oldest from being decoded. They gain more from that symbol than the oldest loses.

**Rejected.** Subtracting the way back's transmission time from the bound would gain 5 ms, but trusts `rate_kbit`, and a faster radio could then deliver late.

**Open.** The case `radio-alone-large-commands` shows it. Commands of 5 bytes, which are 2 kbit/s, keep P1.
