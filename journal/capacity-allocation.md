# Allocating a shared medium

Where each sender has its own queue, delay tells it nothing about the others: the main job decoded 71% of its frames. So each receiver
of video measures what a link delivers while most video waits for it, admits groups of pictures, and leases an elastic rate. A sender obeys
its lowest lease, so no node is elected. Two posts each allocate the part of the medium that they measure. Figures are simulated unless stated otherwise.

## Results

Means of seeds 41 to 48, which no tuning used. The previous engine's figures are from three tuning seeds.

| Decodable frames | Previous engine | Now | Target |
| --- | --- | --- | --- |
| The main job, node queues | 0.71 | 0.964 | 0.96 |
| The same with one queue | 0.94 | 0.954 | 0.96 |
| A shared cell of 60 Mbit/s | 0.72 | 0.950, with bulk down from 44 to 21 Mbit/s | 0.96 |
| Wi-Fi | 0.74 | 0.910 | 0.88 |
| No LTE, node queues | 0.26 | 0.456 | 0.46 |
| No LTE, one queue | 0.45 | 0.432 | |
| Two recorded carriers | 0.83 | 0.910 (0.864 on seeds 1 to 6), with bulk up from 14 to 30 Mbit/s | 0.88 |
| Adaptive encoders | 0.52 | 0.987 | 0.97 |
| The load sweep at 200 pairs, in Mbit/s | 15.6 | 21.4, with commands at 0.998 | 25 |

Seeds 51 to 58, after the last change, gave 0.958 for the main job, 0.954 for the cell and 0.460 without LTE. A quarter of the idle capacity growth
raised the cell to 0.963 there. It was not adopted, because it would also slow the discovery of a faster medium.

## Where the airtime goes

Twelve streams of 4 Mbit/s on a mesh of 50 Mbit/s with 30% loss and no LTE, in Mbit/s over 16 s of one run:

| Traffic | Packets a second | Mbit/s |
| --- | --- | --- |
| Video | 3,976 | 39.2 |
| Acknowledgements | 2,646 | 1.6 |
| Commands | 1,765 | 1.5 |
| Voice and positions | 826 | 1.9 |
| Pings | 1,071 | 0.5 |
| Bulk | 83 | 0.5 |
| Idle | | 4.7 |

A frame of 13 packets takes 21.2 shards where the loss requires 18.6, and a keyframe of 62 takes 96 for 89. Six streams give at most 0.50, and
admitting a seventh at times cost 0.03. Of the remainder, about 0.02 goes with the LTE cut, which breaks all twelve groups at once. Most of the rest
is frames that wait 60 to 100 ms behind their own keyframe, and then have time for only one round.

With LTE that falls and returns, two thirds of the broken groups follow the step from 8 to 2 Mbit/s. Six streams then resend about 100 ms
of video each on the mesh at once.

## Taking turns

The first scheduler swapped two streams when the running one reported a keyframe 70 to 250 ms ahead. A sender that reported another time
kept its turn for good, and one that overstated its rate took every other stream's. Now a waiting stream preempts lower ranks at its own
keyframe, if it then fits, and every grant is charged as service. A truncated group is decodable, so this also leaves less idle time.

## Each change by itself

Percentage points of decodable frames. Most are main effects of random factorial runs on seeds 1 to 6, with 40 to 400 runs for each scenario.
Their standard error is 0.2 to 0.6, and about 1 on Wi-Fi.

| Change | Gain |
| --- | --- |
| Preemption instead of swaps (three seeds) | No LTE +1.3 |
| No extra spacing of acknowledgements on an allocated medium | Main job +1.8, shared cell +2.7, no LTE +0.6 |
| Elastic traffic stops for 300 ms when video has waited 15 ms | Main job +0.6, shared cell +1.3 |
| A path that has just returned does not pause the link's other peers | Wi-Fi +3.0 |
| Without an allocator, final parity falls with the common queue | Load sweep +6.2, its commands +3.2 |
| Such streams stop from a queue of 12 ms instead of 30 | The sweep's commands +1.4 |
| A tenth of the final failure probability where capacity is spare | Satellite +2.3, a marginal link +2.1 |
| A shard is overdue 25 ms after its predicted departure instead of 10, and now 40 | Two carriers +2.1 |
| Pacing at 3 times the rate instead of 1.7 | No LTE +1.4 |
| No margin above the budget; then pacing at 4.5 with a tighter window (eight seeds) | No LTE +0.7; +0.6 |
| Encoders are told 83% of the fair rate instead of 90%, and now 86% | Adaptive encoders +2.0 |
| Bulk stops growing at 4 ms of contention, before video stops (six seeds) | `congestion-bulk` +21 |

## Where the frames go

Each group's first lost block, weighted by the frames that depend on it, in percent of all frames on nine seeds:

| Scenario | Sent, and too few shards arrived | Not sent in time | When |
| --- | --- | --- | --- |
| The main job, one queue | 2.2 | 0.4 | 1.6 at the four steps from 8 to 2 Mbit/s |
| No LTE, one queue | 3.6, and 1.8 unconfirmed | 0.9 | 2.8 at the cut, of which half could not have fitted |
| A shared cell | 1.1 | 0.1 | Evenly |
| Two recorded carriers | 3.0 | 7.5 | 5.8 are keyframes, sent at estimates of 2 to 5 Mbit/s |

A block usually lacks one to three shards. Whether to send them depends on what they displace: a first-round failure probability of 0.3 instead of 0.45
gained 1.0 in the main job and 1.3 in the cell, while 0.25 for the later rounds cost 1.8 without LTE. So it now follows the stream's fair rate, from 0.3 to 0.55.

Main effects of paired factorial runs of 16 to 20 s, with a standard error of 0.2 to 0.5 (1.1 for the 1.0 above):

| Change | Gain |
| --- | --- |
| Probe for capacity more slowly. Each probe admitted a seventh stream. Fast growth now needs a medium without long queues. | No LTE +1.4 |
| Preempt at a lead of 0.25 s instead of 0.5. Short groups then idle too much, so it is 0.35. | No LTE +0.7, and none with one queue |
| A stream stays until it exceeds the budget by 5%. At each dip, one had left and overlapped with its successor. | No LTE +0.7 |
| A broken group releases its grant | No LTE +0.3 |
| An elastic floor of 0.1% instead of 0.4%. It is now 0.2%. | No LTE +0.3 to 0.6 |
| Parity in advance from 1.4 times the load instead of 1.9. It is now 1.5. | Main job +0.6, swinging LTE -0.6 |
| A stream relies on 85% of a private path instead of 70% | Main job +0.4, cell +1.1 |
| Encoders are told 79% of the fair rate | Worst adaptive stream from 0.939 to 0.983, at 1.98 Mbit/s |
| *Rejected:* a window gain of 1.15 | Main job -3.2, cell -4.5 |
| *Rejected:* allocate 90% or 99% of the capacity | No LTE -2.3, -0.8 |
| *Rejected:* video may queue for 60% of the commands' slack | Two carriers +0.8, and their worst pair's commands -1.4 |
| *No gain:* a wider window, more first-round parity for keyframes, a shorter loss horizon, a larger standby reserve | |

| Seeds 201 to 209 | Before (seeds 1 to 9) | After | Bound |
| --- | --- | --- | --- |
| The main job, one queue | 0.960 | 0.962 | 0.992 |
| A shared cell | | 0.969 | |
| No LTE, node queues | 0.452 | 0.466 | 0.50, less about 0.013 for the cut |
| No LTE, one queue | | 0.445 | The same. The mesh is up to 96% busy, and acknowledgements wait in the common queue. |
| Two recorded carriers | 0.867 | 0.897, and about 0.87 on seeds 1 to 18 | 0.98 with foresight |

## Bulk that the allocator cannot see

In `congestion-bulk`, 200 bulk flows between other nodes share the mesh. Their bursts made the measured rate unsteady, so the lease ended, and
keyframes that coincided then queued for over 40 ms. Where the lease held, each burst lowered the capacity, and bulk took the rate of the refused stream.
The flows' unused elastic rates added up to 160 Mbit/s. Runs of 16 s:

| Step | Worst pair's commands | Frames | Bulk, Mbit/s |
| --- | --- | --- | --- |
| Before | 0.9952 | 0.880 | 11.0 |
| Other senders' queue removes an unused rate at once | 0.9967 | 0.931 | 10.5 |
| *Rejected,* alone: tolerate twice the deviation. Separate carriers then got leases, and fell from 0.89 to 0.64. | 0.9991 | 0.852 | 11.8 |
| Both, and a queue shorter than 400 ms displaces no stream | 0.9993 | 0.972 | 10.3 |
| One sample raises the elastic rate by one round at most | 0.9996 | 0.985 | 9.5 |
| Instead of the tolerance, equal waits of different senders prove a common queue | 0.9997 | 0.986 | 9.5 |

Receivers of a few small streams then kept leases that they had begun before any path was measured, and commands in the load sweep fell to 0.96.
A lease now ends below a fifth of a path's rate. The limit on growth lowered the latecomers' Jain index in `air-fairness` from 0.92 to 0.86. Faster growth
of small shares restored 0.90, with commands at 0.9995 instead of 0.997.

Real daemons decode less than the simulator in two scenarios, for an unknown reason: 0.92 and 0.93 in `congestion-bulk`, and 0.426 without LTE on one queue.
A `settle_s` of 1 does not reproduce the first.

## Wrong guesses

- That half of the streams starving shows a shared medium. Separate LTE links passed for one of 144 Mbit/s, and later for one of 222 in 2 of 16
  fresh seeds, which cost 24 points. A medium must be steady, and within five times the rate of one measured path: a real cell showed 3.1.
- That video which gains nothing from less elastic traffic has a separate bottleneck. A broken group gains nothing either, and the lease then
  ended for 20 s. The measured capacity must fall too.
- Stopping elastic traffic at every video queue. A keyframe makes one by itself: a cell with two streams lost 23 points, and a mesh half of its bulk.
  It now applies only where a stream has another link that can fail.
- More parity in the final round. On a full medium, a quarter of the failure probability cost 1.8 points without LTE and 4.4 in the sweep.
  Tighter repair rounds cost 1.7.
- A wider window while a path shows no queue. The shared cell fell from 0.91 to 0.40.
- Letting the capacity grow while no stream waits. Slower growth raised the shared cell from 0.91 to 0.96.
- No gain: ending a group's last frames behind a backlog, bursts of six frames on Wi-Fi, and sending a refused group until a frame is lost.
- That only senders need to know that a medium is shared. The allocating node itself put 4,200 command frames a second on it.

## Open

- Streams without a common receiver have no allocator. They stop at random, and their queue still delays about 0.3% of commands in the sweep.
  It carries 21.4 Mbit/s. Parity for frames of two packets takes 14 Mbit/s where the loss requires 6, and headers and reports take 7.
- Capacity is in bytes, not airtime, so a distant radio's bulk lowers the estimate.
- Priorities apply only among the streams of one receiver, and two posts get unequal shares.
- A lease that starts beside another receiver's bulk reads a low capacity, and takes several seconds to grow.
- A sender that understates its rate is charged for what it declared.

## Longer turns

Twelve streams on a mesh that carries six broke about one group a second, each of which idles its share for about 0.4 s. Most lacked one shard, behind the backlog of their own keyframe.
Turns of 0.35 s truncated three groups a second, so keyframes were more frequent than the demands said. Without bulk or the LTE cut, 12 seeds, standard error about 0.3:

| Change | Frames | Longest freeze, s |
| --- | --- | --- |
| None | 45.5% | 4.7 |
| Frames behind a backlog widen their window | 45.8% | 4.8 |
| A quarter of the failure probability behind a backlog, with or without that | 43.7 to 44.0% | 4.7 |
| One value for all frames of a group; tighter early rounds | 45.5%; 45.3% | 4.7 |
| A preempted stream stops 120 ms ahead instead of 60 | 46.2% | 4.6 |
| Turns of 0.7 s | 46.7% | 5.1 |
| That, and no start beside another stream's keyframe | 47.1% | 6.5 |
| Turns of 0.7 s that shrink once a stream has waited 1.2 s (chosen) | 46.1% | 4.3 |

Long turns alone exceeded the 5 s freeze of `mesh-node-queues` on 3 of 12 seeds. The worst seeds of `fleet-no-lte` have episodes in which coinciding keyframes make a queue of 40 ms, several groups
break, and their successors' keyframes coincide again. That, and the flood of repairs at the cut (about 1.4 points), are not fixed.

## Relayed uploads

`allocator-faults` missed its bound on 6 of 32 seeds. After the post's return, some upload had found a route of three hops. A route has a link of its own, without a lease, so
3 Mbit/s crossed the mesh three times. Relayed uploads now wait for the lease of their first hop, and are charged to it. The first version only waited, and its new scenario
`relay-leased-upload` showed that no relayed frame had ever been charged: 55% of frames before, 49% with the wait, and 99% with both (5 seeds).
`allocator-faults` now meets every bound on 32 of 32 seeds, and has no floors.

Its uploads still get little. A receiver of one stream measures a quarter of the mesh and reserves one stream's rate of that, and its lease grows only above 70% load.

## A cell that uploads fill from the start

On one seed of `air-shared-cell`, both streams froze for 8 s. Every measurement gave 20 Mbit/s, but a lease needed one in which two streams waited together, and streams that lose each keyframe
seldom do. While the receiver suspects a shared cell and the measurements are steady, one stream beside uploads now suffices. That seed then met its bound, and the mean of six rose from 87.4 to 92.5%.
A wrong guess came first: that the streams had left the allocation as too large for their paths. Counting those changed nothing.

## Headroom and prompt reports

With node queues, the main job decoded 96.5% of its frames, and 94.3% on the worst of 12 seeds. A trace of every lost block showed two mechanisms. A stream filled its LTE link of 8 Mbit/s before it used the idle mesh,
so the fall to 2 Mbit/s left 300 ms of its frames in that link, and six streams needed them repaired at once. And a frame on the loaded mesh took 22 to 26 shards where the loss requires 18.6, mostly in final rounds
whose reports had not come. Reports alternated between the mesh and the slower LTE, and 30% of them were lost.

Main effects in points of decodable frames, from three paired factorial designs of 72 to 96 runs on a copy of the main job with 20 nodes and 16 s. The standard error is 0.2 to 0.3.

| Change | Gain |
| --- | --- |
| A path without an allocator gets a price from 45% of its rate, as far as an allocated medium has spare capacity (chosen) | +0.6; from 55%: 0.7 less; from 35%: the same, with 30% less bulk on the mesh |
| Each report goes on both paths (chosen, while video arrives on an allocated medium) | +0.7 |
| Reports may take 4% of the video's bytes instead of 2.2% (chosen there, with 5%) | +0.6; 6.6%: a further +0.2 |
| A final failure probability of 0.04 or 0.18 instead of 0.1 | -1.0; -0.5 |
| A pressure factor of 6 or 30 instead of 15 | -0.7; -0.4 |
| A failure probability of 0.3 or 0.7 in scarce rounds instead of 0.55 | -0.6; -0.3 |
| The final round 10 ms earlier or 8 ms later | -0.4; -0.2 |
| A window gain of 1.6 or 1.2 instead of 1.35 | -0.7; +0.1 |
| The window widens with a block's age | -0.6 |
| No price for a last attempt; a shorter loss horizon; a larger standby reserve; earlier repeats of reports | Within the error |

**Wrong guess:** that the losses needed more parity. Every parity value was already at its optimum, and everything that sent more lost frames. The gains came from sending less in the worst 300 ms.
A price on a nearly full path had [failed before](video-shedding.md#tried-and-removed), when no allocator said whether the mesh had room.

On 16 fresh seeds of the whole main job with node queues, the mean was then 97.6%, the median 97.4% and the worst 95.0%. On three of them the worst stream was just under 88%. Real daemons decoded 93.8, 96.7 and 97.7%
in three runs, on a mesh [without a subnet](wifi-uploads.md#a-mesh-without-a-subnet), whose lease starts late. Simulated that way, 14 fresh seeds gave a mean of 96.5%, a median of 96.1% and 94.2% at worst, and five missed a bound. `fleet-no-lte` (44.1%) and the load sweep (21.1 Mbit/s) did not change measurably.

*Rejected:* giving a stream whose priority displaces others the parity of a focused one. The chosen stream of `video-priority` fell from about 92 to 82% (6 seeds).
*No gain:* a steady deviation of 0.14 where the queues are not separate, to start a lease sooner.
