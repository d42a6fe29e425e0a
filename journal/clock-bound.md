# Never late, without synchronized clocks

## Problem

The receiver must know an upper bound on a packet's age. Clocks have any offset, drift by 200 ppm each, and restart.

## The bound

A report says when the peer received one of our frames. That frame cannot have arrived before it left, which bounds the
offset. The tightest bound over all paths is kept, and it widens by 400 ppm while no better sample comes.

| option | age overstated by | consequence |
| --- | --- | --- |
| Midpoint of the round trip, as in NTP | 0 on average | Understates on an asymmetric path, so packets can be late. Rejected. |
| Pure causal bound | The fastest reverse delay: 35 ms on LTE | 45 + 35 + 3 ms of margin exceeds 80 ms, so the slower commands are dropped. `min_delay_fraction = 0` selects it. |
| **Assume each direction takes a third of the round trip, at most 25 ms** | 12 ms on LTE, 7 ms on the mesh | Chosen. Holds up to 2:1 asymmetry. |

**The 25 ms limit broke positions.** A satellite counts as fast for the 500 ms position deadline, so that deadline is
strict. With the limit, a position on the satellite alone looked 575 ms old and none could be delivered. Classes with a
deadline of 400 ms or more now assume up to 40% of their deadline. Commands keep the 25 ms limit, so an error on the
satellite cannot make them late. *(Replaced for round trips above 104 ms: see "Where the bound discarded every command".)*

**The assumption is applied when the bound is read, not when a sample is stored.** The first round trips after a restart
can wait behind a handshake on the radio. Storing their allowance would keep the error after the round trip is known
better. It also uses the lowest round trip ever seen, not the current one: after a route change an old, low sample with a
new, larger allowance would be unsafe. Randomized tests later found that a queue during the first samples still tightened
the bound too far; fuzzing.md has that fix.

**A hidden queue.** On 500 kbit/s links that were overloaded from the start, the lowest round trip held a queue, and 9 of
4,000 random seeds had a packet up to 26 ms late. The assumption now leaves out 12 ms of a UDP path's round trip, and 100 ms
of a satellite's. A radio is exempt: the daemon paces it, and its commands need every millisecond.

The sender computes the same bound from its own samples. It therefore knows how old a packet will look on each path, and
does not spend repeats that the receiver would discard.

## Where the bound discarded every command

Two cases had no scenario, and in both the receiver dropped all commands while a fast link carried them on time.

**A round trip of 105 to 130 ms.** Such a path is fast, so the deadline is 80 ms. With at most 25 ms assumed for the way back, a command
that took 55 ms looked 85 ms old. Voice had the same fault from a round trip of 175 ms. It came to light while asking why a late packet
in the random test had a round trip just over the threshold. Commands on time at 5% and at 30% loss, in one run of 40 s each:

| One-way delay, ms | 45 ± 10 | 50 | 50 ± 5 | 50 ± 10 | 55 | 60 | 60 ± 5 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 0.964, 0.773 | 0.951, 0.701 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| **A third of the round trip without the other margins, and always 8 ms for repeats** | 1, 0.996 | 1, 0.998 | 1, 0.976 | 0.877, 0.007 | 1, 0.992 | 1, 0.992 | 0.998, 0.806 |
| *Rejected:* always twice the jitter for repeats | 1, 0.996 | 1, 0.998 | 1, 0.970 | 1, 0.998 | 1, 0.992 | 1, 0.992 | 0.998, 0.976 |

The rejected row delivered late packets in 302 of 48,000 random seeds, on LTE that takes 35 ms one way and 70 ms the other. So a very
jittery path in this range still delivers few commands.

The 8 ms give up something too. Above a round trip of 104 ms, they assume less than 2:1 asymmetry, and a path that has more can deliver
late. The alternative is to deliver nothing on any such path, symmetric or not. Applying the rule to every path that qualified left late
packets in 2 of about 30,000 seeds, because a doubtful path overrode the good bound of a radio. It now applies only if the quickest working path needs it.

**Fast links that work in one direction.** The audit restarted a drone whose only way back was the satellite, and no command arrived again.
The bound was 287 ms too wide. The sender stretched its commands, but the receiver heard the fast links and refused that. Without a restart the
same happens after 2.5 minutes, as the old bound widens.

The receiver still sees that one path is about 290 ms quicker than the satellite. It assumes that this path takes 65 ms, the most that a fast
path can: if it takes more, no fast path is alive and the deadline is stretched anyway. That leaves 12 ms for repeats.

| Version | Commands on time at 30% loss | Random seeds with a late packet |
| --- | --- | --- |
| Before | 0 | 0 of 32,000 |
| The receiver alone applies the rule | 0.90 | not run |
| Both ends, for any class and any path that seems fast beside any slow one | 1 | 10 of 4,000 |
| Only the quickest path, and only if every two-way path is slow and agrees | 0.98 | 2 of 32,000 |
| **Commands only; a slow path counts for 10 s after its last frame** | 0.992 to 0.9997 | 0 of 32,000 |

**Wrong guess: that argument is complete.** Of two satellites with opposite asymmetry, one seemed fast beside the other, and its bound then
applied to the packets of a link that really was. The gaps in the fourth row came from three lost pings on the idle satellite.

One of that row's two seeds was an older fault. A saturated LTE path measured 131 ms where it has 105, and so passed for slow. The receiver now
discounts a standing queue of any size, not only one of 20 ms or more.

## Stretched deadlines

When no fast path is alive, the deadline follows the slow one. The danger is a false alarm, because every packet that is
then delivered after 80 ms is late.

- The sender's claim alone is not enough: it also misses reports when the receiver is paused.
- Silence alone is not enough either. An idle path is silent, so the silence is counted from the first stretched
  packet's ingress too.
- A pause of either daemon is detected as a gap of over 150 ms between calls. The engine asks to run every 100 ms so that
  an idle node cannot look paused. Packets that waited in a paused sender are never stretched.

**Wrong guess: one silence threshold for all classes.** With 250 ms, one position in about 6,400 was late in the
simulated fleet without LTE. A 1 Hz flow makes about nine transmissions in that time, and 0.3^9 is 2e-5, which a fleet
meets. Commands make over 30. The silence must now last 2.5 deadlines, or 250 ms if that is longer.

**That was the wrong cause, or not the only one.** With 2.5 deadlines, 11 of 240 runs of that fleet still had one position
1,242 ms old. The likely sequence: the sender stretched it after a few losses and sent it by satellite, a ping showed the
mesh alive, and the mesh then stayed idle for 1.2 s, which the receiver took for an outage. A sender that has stretched a
packet now keeps its live fast paths busy for as long as the receiver judges their silence. None was late in the next 600
runs.

**A stopped sender is silent too.** If it stops just after a false alarm, the copy on the slow path arrives into real
silence.

| the sender must be heard to have run until | first command after a cut to the satellite | verdict |
| --- | --- | --- |
| no requirement | about 450 ms | 4 of 4,000 random seeds late in this way |
| **30 ms after the packet was due** | within the same bound of 500 ms | Chosen. None of 4,000. |
| the end of the silence | about 570 ms (arithmetic) | Trips a 500 ms failsafe at every cut. |

**The return.** A packet on the returned link waits for older ones that are still on the satellite, longer than its own
80 ms. Options were to skip them (up to 10 commands lost on a radio, which cannot carry the backlog), or to let new packets
inherit the stretched deadline for 350 ms. The second loses nothing and keeps order: in `pair-satellite-only` no command
is missed in either transition, and the longest gap is about 456 ms.

## What remains

A fade of over 320 ms on the only fast link cannot be told from its failure. Commands then arrive by the slow link, older
than 80 ms. That is the fallback working, but a checker that knows the link was only fading calls them late.
