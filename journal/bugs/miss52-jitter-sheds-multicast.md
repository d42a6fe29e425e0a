# Multicast voice was shed after a link's jitter rose

**Found by** a reviewer (a model). After the jitter of an idle mesh rose from 2 to 70 ms, a talker lost up to 60% of its voice.

**Cause.** A path measures its jitter when it starts, and reports more as a queue. The [group pacer](hang49-multicast-overloads-slow-mesh.md) fell to its minimum rate. It then sent a probe each second,
and needed two decreases within 3 s to take the delay for another's.

**Fix.** After a first decrease the pacer pings two members together. A shared queue delays both alike, so `JitterDetector` takes a difference for jitter once it has had both signs. The pacer
subtracts it, and returns to its earlier rate.

| Voice on time (simulator) | Before | After |
| --- | --- | --- |
| The case, 16 seeds | 0.93, worst 0.62 | 0.98, worst 0.97 |
| 60 drawn meshes with a rise to between 30 and 80 ms | 0.94 | 0.98 |
| Three talkers in a group of 25 without broadcasts, 6 seeds | 0.73 | 0.93 |

**Attempts.** A quicker verdict on any lasting delay also accepted the queues of several senders. Pairs of changing members rarely showed both signs for one of them.

**Still open.** A large group without broadcasts still loses up to 15% of its voice, and 4% of its positions where it lost none. The probable cause is that the pairs of pings are rarer with each sender.

**Cost.** Two pings every 500 ms while such jitter lasts. A rise costs about 0.3 s of speech. With one member, only the slower test for another program's queue applies.

**Test.** `GroupOverloadTest.VoiceContinuesAfterTheJitterRises`. The case `network-unicast-voice-shed-after-jitter-rise` shows what is open.

**With [the trees](../group-tree.md),** the open case delivers 85 to 91% of the voice on 3 fresh seeds, against 64 to 95% before.
