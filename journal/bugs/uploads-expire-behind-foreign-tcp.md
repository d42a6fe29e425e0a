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

**Verdict.** The causes that LOSS38 named did not expire a message in these runs. A standing queue of other traffic does, and is open as LOSS57.
[The assured rate](../assured-rate.md) yields to such a queue, also for messages that are about to expire. With commands, the backlog needed about a tenth of the mesh.
Without them, the store had admitted half a lifetime of the whole mesh, which even an equal share with the TCP barely carries.
