# Routes among moving nodes

## Problem

[Routes of eight hops](long-routes.md) were judged on ranks that stand still. On draws of the family `campaign` without group traffic, pairs still lost commands for up to 1 s, and uploads from distant crews never arrived.

The draws had 66 to 108 nodes and ran for 80 s. "Commands only" keeps the commands and every fault. "With load" adds the uploads, the overload, and each drone's video by unicast to its pilot. All runs are simulated, one for each draw, and include the
[airtime budget](airtime-budget.md).

## The routes filled the mesh themselves

I expected stale neighbor tables to be the main cause. The traces showed misses of all pairs of a mesh at the same instants instead. 110 commands a second became about 2,500 packets a second on each mesh, which by arithmetic is two thirds of its airtime.
A search, or the probes of several failed routes, then made a queue of 50 ms and more. That failed further routes, and they started further searches. A route with a round trip of 70 ms tolerates a queue of only 20 ms.

| Frames of one draw with 108 nodes | Before | After the first changes |
| --- | --- | --- |
| Relayed frames with commands | 226,000 | 140,000 |
| Relayed acknowledgements and pings | 123,000 | 105,000 |
| Acknowledgement frames on the meshes | 117,000 | 53,000 |
| Queries | 31,000 | 23,000 |

A direct path plans six copies of a command, and its acknowledgement cancels most of them. On a route the acknowledgement comes too late for that.

## Each change's own gain

Each row turns one change off. Figures are means over six draws with commands only, which were also used for tuning. The worst ratio is that of the pairs that send to the posts. Differences under 0.1 points or 50 ms are within the noise.

| Without | Worst ratio | Longest blackout toward a post; to a drone, ms | Mesh packets a second |
| --- | --- | --- | --- |
| (All changes) | 99.14% | 383; 103 | 3,350 |
| A query goes on to two neighbors, not four | 98.26% | 500; 253 | 3,530 |
| The standby post mirrors the active one's routes | 98.83% | 592; 63 | 3,290 |
| A failed route is released once another works | 98.82% | 517; 57 | 3,650 |
| The failover delay runs from the first missing answer | 98.96% | 525; 103 | 3,360 |
| A hop acknowledges commands every 200 ms | 98.95% | 383; 83 | 3,950 |
| Copies on a route count as costly where many nodes share the link | 99.06% | 433; 140 | 3,910 |
| Reports avoid a path on which the peer's frames have stopped | 98.92% | 383; 137 | 3,400 |
| A failed costly route is probed at the slow rate | 99.04% | 442; 153 | 3,410 |
| A target that was not heard for 2 s answers the query itself | 98.98% | 375; 170 | 3,290 |
| A route that misses the quickest one's deadline is no standby | 98.92% | 367; 93 | 3,270 |
| Queries ask for no acknowledgement | 98.92% | 375; 67 | 3,470 |

Four changes came from single traces and have no figure of their own:

- The search for a standby never went beyond one relay if the route had one, and later never beyond one more than the route. A crew whose route led through a passing drone had none. The search now widens every second round.
- A route was stopped as redundant for over 1 s after the peer had left, because a late acknowledgement of the direct path arrived on that route, and the search had made a queue. The peer must now be heard directly after the route began.
- Two routes through LTE, with a round trip of 96 ms, ended the search although one relay would have taken 16 ms. A node now searches every 4 s while no round trip is within the deadline.
- After a failover the sender searched for the dead post for 3 s more, which cost every pair on the mesh commands.

The lost uploads were the simulator's fault. It never reported a backlog to the engine, as the daemon does, so no deep search began.

## What failed

- **No acknowledgement for any query.** A talker that was left with its satellite then lost over 1 s of group voice in 8 of 130 seeds, against 1 before. Its queries had also been the probes that failed its other idle hops. Only forwarded queries now go without, and the count is 1 again.
- **Leaving a post 300 ms after its first missing answer, with no other evidence.** After an outage of the sender's own link, traffic moved to whichever post returned first. The standby must now answer a ping during the silence, on a path that has not failed.
- **A standby post with searches of its own** was rejected on paper. Every sender would search for a dead post for ever. A directed query along a working route costs one frame a hop, and the active traffic proves the shared hops.
- **Two routes in place of three,** and **sparse acknowledgements of relayed video,** showed no gain on ten draws. The second was tried only together with the smaller fan-out.

## A hop's queue

*(Replaced: [hop-delays.md](hop-delays.md).)* A new route has no idle sample, so it took the queues of its hops for its delay and jitter, and its deadline grew. Each hop now adds to the frame by how much it exceeded its own verified delay.
The destination subtracts that sum from a route's first delay and from its jitter, and such a frame verifies no rise. A probe still can, so a hop that is really slower does not stop the route.

| Late commands | Before | After |
| --- | --- | --- |
| Three draws with load, in all | 30 | 3 |
| `overload-groups-on-multihop-mesh`, mean of six seeds | 223 | 126 (the difference is 97 ± 128) |

A real rise of a hop from 15 to 150 ms stops commands for 758 ms, against 752. The rest is late because a hop that was itself first measured under load counts up to 30 ms of queue as jitter, and reports too little.

## Cost and the size of the fleet

A node with under 64 connections searched for every idle peer. It now searches only for pinned peers and those with traffic. The table repeats one division of 100 moving nodes, with four command streams, and destroys a post. One run of 39 s each. They preceded the reports of queues, and the pinning of up to 256 configured peers, which brings the idle searches back in the first two columns:

| Nodes | 102 | 202 | 502 | 1,002 |
| --- | --- | --- | --- | --- |
| Query frames for each node | 36 | 36 | 27 | 28 |
| Routes added for each node | 2.5 | 2.3 | 2.2 | 2.2 |
| Packets a second on each mesh | 2,070 | 2,000 | 1,630 | 1,730 |
| LTE packets a second for each division | 560 | 520 | 480 | 480 |
| Longest blackout toward a post, ms | 400 | 450 | 400 | 550 |
| Late commands | 0 | 0 | 0 | 10 |

## Result

Ten fresh draws of up to 110 nodes. "Before" has routes of up to three hops, and the simulator's fault.

| | Commands only, before | After | With load, before | After |
| --- | --- | --- | --- | --- |
| Commands on time, pooled | 93.9% | 99.73% | 94.1% | 97.9% |
| Worst pair toward a post, mean | 51% | 99.1% | 54% | 92.2% |
| Worst pair toward a drone, mean | 97.8% | 99.74% | 97.2% | 98.0% |
| Draws with no blackout over 500 ms | 0 | 8 | 0 | 6 |
| Longest blackout, s | 55 | 1.2 | 55 | 3.7 |
| Late commands, in all | 1 | 0 | 2 | 114, in three draws |
| Uploads, kbit/s | | | 241 | 654 |
| Frames decodable | | | 93.0% | 91.2% |

Under load more commands are late than before, when the distant pairs had no route. After configured peers became pinned up to 256, the draws with commands only gave 99.75% pooled, and nine had no blackout over 500 ms.

The five hops of [the first design](long-routes.md) met their bounds on ten fresh seeds with 99.5% of the commands on time, and once with real daemons, with 99.1% and a longest gap of 73 ms. The host stalled 30 times in that run.
`relay-moving-crews` met its bounds on 20 of 20 seeds, and the first design on none.
When the only relay between vehicles on metered LTE is absent for 1 s (`restart-relay-metered`), the longest gaps over 12 seeds are 1.4 s for commands and 1.2 s for voice.

## What remains

- A post's death costs about eight commands at 20 Hz, so no such pair reaches 99.9% over 80 s. The commands in flight and those of one round trip are lost in any design that delivers none twice.
- A lone direct path has no standby, and its break costs 2 to 11 commands at 50 Hz.
- With load, keyframes that cross several hops queue for longer than a long route tolerates. Video would have to be paced for the commands of other pairs.
- The lab counts a command as late whenever a fast route exists physically. A node that has only found a slow one cannot know that.
