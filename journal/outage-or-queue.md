# An outage or the sender's own queue

All figures are simulated unless stated. Runs on a full mesh are chaotic: a factor of two in late packets can be noise.

## The problem

A record of 64 real daemons had 773 late packets in 150 s, and the post had sent 768. In 593, its own mesh queue kept a path
silent for long enough to count as an outage, so a satellite set the deadline of a peer whose mesh was fast.

## The rules

A path on a shared medium has failed only on a proof that its sender's queue cannot produce.

1. **The sender's proof.** A queue keeps delivering delayed frames that are as old as the unanswered ones. The sender reports a
   failure only 100 ms after the last acknowledgement of such a frame from any peer (`LinkProgress`).
2. **The receiver's proof.** It heard ten neighbors' broadcasts, and has heard nothing for 600 ms. No queue of one sender does that.
3. A hop's excess delay that saturates its field, at 4.1 s, counts as unbounded. The rest had counted as the route's idle delay.
4. A broadcast hop never counts as slow. Only a session can prove that.

A prototype measured each on ten seeds of `wifi-fleet-beside-routes`, before the savings of airtime:

| Rules | Late packets | Commands missed |
| --- | --- | --- |
| None | 885 | 7.2% |
| 1 | 78 | 7.1% |
| 3 and 4 | 834 | 7.2% |
| None; 1 to 4, on ten other seeds | 1,012; 107 | 7.4%; 7.1% |

## The prototype's regressions

Its rule 1 held a path for 100 ms plus the last frame's wait, and always for 100 ms after the third unanswered probe. It took the
wait from the time at which the acknowledgement was sent. But when a mesh fails, the acknowledgements of its last frames are lost
too, and are repeated later over the satellite. Those looked like a queue of up to 1 s, just when the failover was due.

| Rule 1 | Late packets | The post keeps only its satellite: orders on time | A route fails on an idle mesh: gap |
| --- | --- | --- | --- |
| Off | 726 | 99.6% | 452 ms |
| The prototype | 93 | 94.6% | 508 ms |
| Only waits over 50 ms count, less the acknowledgement's allowance | 118 | 94.9% | 452 ms |
| The wait is taken from arrival times | 113 | 99.6% | 452 ms |
| **The same, and the hold does not grow with the wait** | 60 | 99.5% | |

The first column sums six seeds of `wifi-fleet-beside-routes`, and the last averages eight seeds of 14 nodes, both without the
savings of airtime. The second has three seeds of `wifi-fleet-post-keeps-only-satellite`, with their prototype. Its longest gap
in orders is 1.8 s with and without the rule.

The prototype also seemed to cost `thin-mesh` 1.5 points of commands. With the savings of airtime, 40 draws had 93.68% with it and
without it, and single draws moved by 11 points either way. So that was probably noise.

Rule 1 leaves a connection with one path alone, where a report changes no deadline. Before that, the rule only changed the number of reports there, which
redrew `air-fairness`: its seed 1 then missed 0.5% of one pair's commands when 100 flows started together. Over eight seeds the change was −0.02 ± 0.13 points.

## Results

"After" has these rules, the savings of airtime, and the fixes of [a stopped sender](bugs/stopped-sender-taken-for-outage.md), [a step](bugs/group-queue-taken-for-step.md),
[a private path](bugs/shared-queue-taken-for-private.md) and [dips](verified-delay.md#the-swinging-uplink-traced). The second and third rows used other seeds after than before, because the first ones served the diagnosis.
The counts are too small to prove a gain. Only the first row follows the last correction of the rule for dips.

| Check | Before | After |
| --- | --- | --- |
| `ChangingLinkTest`, the same 4,000 seeds: late runs; runs with a silent class | 4; 2 | 3; 2 |
| `RandomFaultTest`, 1,000 seeds: late runs | 4 | 1 |
| `GroupAsymmetryTest`, 1,500 seeds: late runs; blackouts | 3; 4 | 4; 2 |
| `thin-mesh`, the same 120 draws: late draws; late packets; commands; mean longest gap | 3; 1,356; 86.5%; 2,029 ms | 3; 1,117; 86.5%; 1,884 ms |
| `campaign-division-is-full`, 6 seeds: late packets | | 22, all in one seed; the first ten are relayed commands of 81 to 92 ms |

Release 0.3.0 had 2 late runs and 7 silent ones in another 4,000 seeds of the first test.

## What failed

| Idea | Result |
| --- | --- |
| A later frame to any peer proves the loss, as in RACK | 952 late packets became 724 to 763. Aggregation lets new frames overtake those that have waited 7 s. |
| A fixed silence of 320 ms in rule 1 | The gap of a failover grew from 0.47 to 0.92 s. |
| A mesh path that was never heard counts as fast, and none as slower than the link's quickest | 107 late packets became 14, but a moving mesh missed 23% of its commands instead of 7%. |
| A delayed group frame keeps a silent path alive for 3 s instead of 0.5 s | Seed 5000089 of `ChangingLinkTest` was late 1.2 s later. Without a bound, a replayed frame could prevent a failover. |

## What remains

- A probe can still verify the post's queue toward a peer that has only the mesh, and the short queues of five hops can add up to a slow route.
- A packet can be late before the search for a fast route has returned. Waiting for the search would add about 1 s to every failover.
- A node that has come into range while the post's queue is seconds long cannot tell that from being out of range.

Nobody but their author has checked the last two as limits, so they remain bugs.
