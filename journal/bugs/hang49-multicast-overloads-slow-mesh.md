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
| One sender took the others' queue for a longer delay or for another program's, and resumed. The rest then saw a steady queue and followed, for the rest of the run. | Senders pause while the queue exceeds 55 ms. A steady delay must last longer with more senders if it is in both directions, and at least as long as itself. `ForeignQueueDetector` replaces the rule for a queue that returns. |

Two families of drawn meshes have 4 to 21 nodes, and 1.2 to 4 times their rate in group traffic. These are 60 draws of each that were not used for tuning (simulator).

| Commands on time | Before | After |
| --- | --- | --- |
| The load starts | 0.74, with 21 runs below 0.85 | 0.83, with 11 |
| The rate falls | 0.88, with 16 runs below 0.85 | 0.95, with 3 |
| `network-multicast-sudden-overload`, 16 seeds | 0.76, worst 0.36 | 0.97, worst 0.92 |

Attempts that were worse: keeping the tolerance after a queue has drained removed the only way back from a wrong verdict. Pings at a fixed interval for each sender sustained
the queue that they measured. The low thresholds for every limited rate cost 3% of the voice after a rise of the delay. A larger negligible share (1/8) undid the whole gain.

**Still open.** The onset costs about half a second of commands, which is the time for the first signs to return. In a few runs a wrong verdict still keeps the queue.

**Cost.** When another program's TCP first fills the link, group packets stop for a few seconds. A rise of the delay by over 55 ms costs about a second of speech, and more with more senders:
positions after a rise fell from 0.994 to 0.983 of the run. Three talkers on 500 kbit/s get 0.91 of their voice through, where they got 0.92.

**Tests.** `GroupOverloadTest`, and the scenarios `multicast-beside-bulk`, `multicast-one-way-rise` and `multicast-foreign-queue`.
