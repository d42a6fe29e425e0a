# Confirmed messages expire behind another program's TCP

An independent tester (a model) reviewed the closing of LOSS38, with one question: can confirmed messages still expire on a link that
could have carried them? Each simulated run admits messages of 100 kB for 60 s, changes the link, and continues to 700 s at the default lifetime. The code was e72022e.

| Link | Change at 61 s | Expired of confirmed | The upload's final rate |
| --- | --- | --- | --- |
| 1 Mbit/s behind a policer | 40 ms of jitter; 25 ms with commands; 30% loss; a video stream | 0 of 106 to 114 | |
| 2 Mbit/s mesh with commands | 35 ms more delay; 28 ms of jitter with seven senders; 25 ms with a receiver that uploads too | 0 of 183 to 237 | |
| 1 Mbit/s private link with voice | 40, 60 and 100 ms of jitter | 0, 0 and 3 of 377 | |
| 1 Mbit/s private link, 40 kB of buffer | TCP, 3 seeds | 0 of about 420 | |
| The same with 150 kB | TCP | 36 of 422 | 309 kbit/s |
| 2 Mbit/s mesh with commands | Another node's TCP, 3 seeds | **31 to 44 of about 210** | 38 to 55 kbit/s, beside 1,200 of TCP |
| The same without commands | The same | **437 of 781** | 93 kbit/s |
| The same with a queue for each node | The same | 47 of 789 | 706 kbit/s |

**Verdict.** The causes that LOSS38 named did not expire a message in these runs. A standing queue of other traffic did, which is LOSS57.
[The assured rate](../assured-rate.md) yielded to such a queue, also for messages that are about to expire. With commands, the backlog needed about a tenth of the mesh.
Without them, the store had admitted half a lifetime of the whole mesh, which even an equal share with the TCP barely carries.

## The fix

Yielding cannot shorten the queue of a TCP, which takes whatever is left. The store already computed the rate that its backlog needs, but told the paths only whether it was met. It now
tells them the rate, and while that is not met, a starved path keeps 1.3 times of it whatever the delay. The need bounds the harm: a backlog beside commands or other senders is at most a sixteenth of
the lifetime. The rate is also limited to three quarters of a private path, 60% of a mesh for a lone sender without commands, and otherwise 15% of a shared path for all senders together.

| Link, 2 seeds | Expired before | After | The TCP, kbit/s | Commands on time |
| --- | --- | --- | --- | --- |
| Mesh with commands | 33 of 211 | 0 | 1,102 → 1,099 | 98.6 → 98.9% |
| The same at 0.2% loss with 200 kB of buffer | 0 of 220 | 0 | 1,497 → 1,504 | 94.4 → 90.7 ± 3% |
| Mesh without commands | 434 of 788 | 0 | 1,047 → 764 | |
| The same with a queue for each node | 31 of 774 | 0 | 883 → 885 | |
| Private link with 150 kB of buffer | 33 of 420 | 0 | 489 → 441 | |

**Wrong guess:** that the mesh had a standing queue. At 3% loss the TCP is limited by that loss, the median queue was 6 ms, and the test for a foreign queue never fired. So the rule does not depend on that test.

In the first version, the uploads of `relay-thin-uploads` took 40 kbit/s more of a mesh that commands nearly fill, and a third of the commands were missed. The rule now ends while the receiver asks its senders to
yield, which shows that the queue is Kestrel's own.

*Not built:* admitting only a sixteenth of the lifetime on every mesh. It would refuse the messages of a lone pair that fit today.

The rule needs the receiver's load reports on a shared path, so it does not apply where the receiver uploads to further nodes. Senders to different receivers cannot count each other, and after a partition
their needs can add up to more than the mesh.

## Several senders

The tester's second check had four senders with commands beside the TCP, and 9 to 13 of about 205 messages still expired. **Wrong guess:** that 15% of the mesh was too little. Doubling that share, or raising the
factor of 1.3 to 1.8, changed nothing at all, because the rule never applied: the TCP delayed commands, so the receiver asked its senders to yield all the time. That request now ends the rule unless the
receiver reports a light load.

| 2 Mbit/s mesh, 5 new seeds | Expired before | After | Commands on time |
| --- | --- | --- | --- |
| Four senders beside the TCP (`bulk-many-behind-foreign-tcp`) | 11 | 0 | 97.99 → 98.07% |
| No TCP, and the mesh falls to 900 kbit/s | 0 | 0 | 99.945 → 99.947% |
| The same at 600 kbit/s | 0 | 0 | 99.87 → 99.82 ± 0.08% |

## Open: a rise of the jitter (LOSS58)

On a private link of 1 Mbit/s with voice, 100 ms of jitter expires 6 of about 375 messages on average, and 27 at worst (8 seeds). The store has admitted half a lifetime of the link. The required rate applies, and is above
the link's, but the sender reaches only 220 to 780 kbit/s. By reading, the limit is the modeled queue that protects the voice, of which a fifth is already missed. Admitting as little beside
voice as beside commands was not built, and would not help if the voice starts later. The case is `uploads-expire-after-jitter-rise`.
