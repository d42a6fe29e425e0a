# Commands beside a saturating load on their only link

All figures are from the simulator.

## Problem

A test of how stalls affect commands had a control case without stalls: one drone with only LTE (20 Mbit/s, 35 ± 10 ms, 2% loss), commands
in both directions, video and saturated bulk. **It missed 5% of its commands, or 10% of those in the loaded direction.** No scenario had
shown that. Those with a load also had a radio or a mesh, and the one with only LTE had no load.

Dense traffic arrives in order, so every frame takes LTE's longest delay, 45 ms. The clock bound and the delivery margin take 19 ms more.
That leaves about 15 ms for a queue. Bulk's controller aims at 3 ms, but it finds the link's rate by passing it by 5 to 30% for a round
trip or two, about once a second, and so queued 26 to 45 ms.

To see how wide the fault was, 400 scenarios were drawn at random: one to four drones; one or two of radio, mesh (5 to 50 Mbit/s), LTE (1 to 20
Mbit/s) and satellite; 0 to 30% loss; and any mix of video, bulk in each direction, TCP and voice, for 40 s.

| Change, each added to the one above | Below 99.9% | Below 99% | Mean missed | Decodable | Bulk, Mbit/s |
| --- | --- | --- | --- | --- | --- |
| Before | 78 | 64 | 1.46% | 0.675 | 12.2 |
| Stay below the measured bottleneck if no path leaves 30 ms for a queue | 51 | 29 | 0.51% | 0.679 | 12.1 |
| Also on any only path, with fewer bursts and shorter packet trains | 33 | 12 | 0.17% | 0.674 | 11.8 |

The same scenarios chose the last row, so its figures are optimistic. On 400 fresh ones, those below 99.9% went from 77 to 32, those below 99% from 53
to 14, and the mean from 1.55% to 0.36%. The six worst are on links of 1 or 5 Mbit/s, and miss 17 to 37% in one direction.

Real daemons confirm the first case: in two runs of 100 s, 412 and 570 of 9,600 commands missed before, and 0 and 7 after.

## The limit

While a queue stands, the link is busy, so the rate at which the peer receives is the link's rate. `BottleneckLimiter` keeps that rate.
The load restarts at 91% of it and grows by 1% a second, so the next queue is reported while it is a few milliseconds long.

Missed commands of 12,000, as means of three or four seeds. The last column has a rate that steps between 20, 14 and 7 Mbit/s:

| Option | 2% loss | 30% loss | 8 Mbit/s | Steps: missed; bulk, Mbit/s |
| --- | --- | --- | --- | --- |
| Before | 590 | 771 | 743 | 896; 7.0 |
| 2% a second for 8 s; forget the rate when one packet train is 1.6 times faster | 10 | 86 | 34 | 158; 6.4 |
| Average the trains, and scale the rate instead | 5 | 33 | 20 | 81; 5.8 |
| 1% a second for 16 s | 3.5 | 13 | 7.5 | 64; 4.6 |
| 0.5% a second for 30 s | 1.8 | 20 | 4.3 | 38; 3.3 |
| **1% for 16 s; count a queue from 1 ms plus a tenth of the jitter; video at 90% of the limit** | 3 | 7 | 1.5 | 63; 5.1 |

**Wrong guess: it would cost bulk a tenth.** On a steady link bulk rose, from 12.9 to 13.1 Mbit/s, because the controller no longer
backs off after each overshoot. The cost comes when the link's rate rises by less than packet trains can show.

**Wrong guess: only paths with little time need it.** LTE at 25 ± 5 ms and 30% loss missed 18% of its uplink commands behind 80 ms of video.
On 60 scenarios, mostly the worst of the 400, each step gave this mean of missed commands:

| Step | Missed |
| --- | --- |
| Only where less than 30 ms is left | 3.49% |
| On any only path | 1.85% |
| And one burst of two frames in 64 instead of 8 | 1.43% |
| Or packet trains of 8 ms instead of 20 | 1.56% |
| **Both** | 1.12% |
| Both, and bulk frames of 4 ms (not kept) | 1.02% |

**A shared link.** Three drones in one 20 Mbit/s cell each measure only their share. With that as its limit, video fell from 0.93 to 0.58 of
its frames, while missed commands fell from 20% to 0.4%. With a floor of 40% of the trains' capacity, they are 0.93 and 0.8%; at 60%, 0.99 and 3%.

**Traffic outside the tunnel.** Yielding to its queue cut bulk in `air-outside-tcp` from 5.4 to 4.2 Mbit/s. The limit is off while such a queue is present (5.3).

## What remains

- The first queue on a path comes before any measurement, and costs about six commands.
- At 1 to 3 Mbit/s one frame takes 4 to 11 ms, and several senders on a 5 Mbit/s mesh cannot tell whose queue it is. Most remaining misses are there.
- The limit protects the commands to the same peer. Load to another peer on the same link does not yield.
