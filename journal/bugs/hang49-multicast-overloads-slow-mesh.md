# Multicast from several nodes collapses a slow mesh

**Found** in the simulator, while checking another fix. Three talkers on a 500 kbit/s mesh with broadcasts, or eight vehicles with 10 Hz positions on
a 2 Mbit/s mesh without them, stop all commands from the first second on. Version 0.1 does the same.

**Cause** (from the timelines and the code). Each sender starts at, and never goes below, a rate that is too high when several share so slow a medium. The queue passes
half a second within the first second. The paths then count as failed, and copies for unreachable members are outside the limit.

**Attempt.** The overload share was applied to groups of any size above 200 ms of queue, and members heard in the last 5 s stayed under the limit. The queue then
stayed at 0.2 to 0.9 s for positions and mostly 1 to 2 s for voice, where it had reached 3 and 6 s, but under 10% of commands were on time. It was not kept.

**Cases.** `tests/cases/network-multicast-voice-overloads-slow-mesh.toml` and `network-multicast-positions-overload-slow-mesh.toml`.

## The fix

A grid of simulated meshes showed that the collapse was general: most overloads by several senders left under a third of the commands. Four things sustained it.

| Cause | Change |
| --- | --- |
| Each sender had a floor, and unicast copies to a few members had almost no limit. | `GroupPacer` has no floor above 1 kB/s. It paces broadcasts, directed frames and, through `CopyQueue`, the copies of voice and positions. |
| A queue delays its own samples. The first decrease came 0.7 s after the onset. | The sender pauses when probes are overdue, or when other nodes' group frames arrive late. |
| Seven copies caused 21 resends, because their acknowledgements were in the same queue. | Copies are not resent on a timeout during a pause, or while the rate is saturated. |
| Members took late broadcasts for lost ones, and asked for unicast. | A late frame counts as marked congested, for 400 ms. Without that limit, a reviewer (a model) found that a listener never asked for unicast after a one-way rise of the delay. |

A controller without a floor yields to every queue. Each row is a first version that was worse than before, and its remedy.

| Queue | Voice on time, first version | Remedy |
| --- | --- | --- |
| Video or bulk of other nodes | 0.22 to 0.64 | `LoadDetector` asks the members. With such a load only a queue of 55 ms counts, and repeats are halved above 12 ms. The allocator's lease alone missed most loads. |
| A longer delay | 0.55 to 0.82 | A delay that outlasts the decreases is subtracted, for each member until its path adopts it. |
| Another program's TCP | 0.04 to 0.16 | A steady queue, or one that returns at the minimum rate, raises the thresholds for 15 s. |

Wrong guesses: the path's reference delay is no guide, because it adopts the queue of other nodes' group packets. Three long queues in a row do not prove foreign
traffic, and trusting that brought the collapse back. Sending a burst anyway at its timeout made a queue of 3 s. A probe directly behind a frame measures that frame.
Marking every frame as backlogged during a pause ended the late commands of an onset, but postponed the confirmation of a longer delay by 0.4 to 0.6 s. It was not kept.

| Commands on time (simulator, 12 seeds) | Before | After |
| --- | --- | --- |
| Three talkers on 500 kbit/s | 0.137 | 0.979 |
| Eight talkers on 1.2 Mbit/s | 0.137 | 0.985 |
| Eight vehicles' positions on 2 Mbit/s without broadcasts | 0.132 | 0.979 |

The two messages of `LoadDetector` are new.

## The onset, and relapses

Counting the bytes of each kind of frame, and listing each sender's verdicts, found three more causes.

| Cause | Change |
| --- | --- |
| A pacer read its acknowledgements only while a copy waited. Once a burst had left, nothing stopped its resends: 11 Mbit/s of them on a mesh of 2 Mbit/s. | `CopyQueue` polls while probes are out, and two overdue copies in a row suspend the resends. |
| A new load grew by a factor of 2.6 for each sample, until the queue was 55 ms. | For its first 2 s, a limited rate has the thresholds of a regulated one. |
| One sender took the others' queue for a longer delay or for another program's, and resumed. The rest then saw a steady queue and followed, for the rest of the run. | A steady delay must last longer with more senders if it is in both directions, and at least as long as itself. Among more than three, senders pause while the queue exceeds 55 ms, and `ForeignQueueDetector` replaces the rule for a queue that returns. |

The first version counted every node that had sent a group packet in 15 s, without a bound. A reviewer (a model) found that with 40 members that each sent a position a second, a rise of the delay from 10 to 75 ms stopped
voice for 2.7 s where it had stopped for 0.4 s. Behind another program's TCP, voice fell from 92% to 75%. A sender now has a weight by its peak rate, from 0 at the pacer's minimum rate to 1 at that of a talker. The sum is at most
10, and at most 4 for a delay that voice could still use. That gap is now 0.5 s on real daemons.

Drawn meshes have 4 to 25 nodes. The overloads are 1.2 to 4 times the rate. Each family was drawn twice, and only the first set was used for tuning (simulator).

| On time | Draws in a set | First set, before | After | Second set, before | After |
| --- | --- | --- | --- | --- | --- |
| Commands, an overload starts | 60 | 0.84, 21 runs below 0.85 | 0.94, 6 | 0.89, 13 | 0.91, 6 |
| Commands, the rate falls | 60 | 0.80, 30 | 0.89, 8 | 0.80, 25 | 0.87, 11 |
| Voice, the delay rises | 30 | 0.957 | 0.957 | 0.978 | 0.975 |
| Voice behind TCP | 30 | 0.902 | 0.895 | 0.892 | 0.887 |
| Positions behind TCP | 30 | 0.986 | 0.973 | 0.970 | 0.948 |

On 16 seeds, the commands of `network-multicast-sudden-overload` rose from 0.75, and 0.25 in the worst, to 0.97 and 0.94.

Attempts that were worse: keeping the tolerance after a queue has drained removed the only way back from a wrong verdict. Pings at a fixed interval for each sender sustained
the queue that they measured. The low thresholds for every limited rate cost 3% of the voice after a rise of the delay. A larger negligible share (1/8) undid the whole gain. With no wait for other senders, or with the rule
for a returning queue among many, most of the gain after a fall of the rate was lost (0.82 and 0.83).

**Still open.** The onset costs about half a second of commands, which is the time for the first signs to return. In about one drawn overload of eight, commands stay below 0.85, and single draws are worse than before. In those
that were traced, one sender took the queue for a longer delay or for another program's, and others then followed.

**Cost.** When another program's TCP fills the link, positions yield until the verdict, which can take a few seconds: the table has the mean, and the worst meshes with a deep queue lose a fifth in 15 s. Several talkers wait
up to 180 ms longer after a rise of the delay.

**Tests.** `GroupOverloadTest`, and the scenarios `multicast-beside-bulk`, `multicast-one-way-rise`, `multicast-many-members-rise` and `multicast-foreign-queue`. The case `network-multicast-sudden-overload` shows what is open.

**With [the trees](../group-tree.md),** the sudden overload leaves 99.7% of the commands on 12 fresh seeds. One seed has 98.2% and a gap of 426 ms, so the bug stays open. After [the fairer positions](group-positions-starve.md), four seeds miss 99%.
