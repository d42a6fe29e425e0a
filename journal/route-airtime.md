# Routes that share one channel

Figures are from the simulator. "Campaigns" are ten draws of the family `campaign` with up to 110 nodes, without groups, and with uploads, the overload and each drone's video to its pilot. They were used for tuning. Differences under 0.4 points are noise.

## Problem

With [verified hops](hop-delays.md), almost no command was late, but 3% were still missed. The receiver had discarded 97% of those, at a true age of 50 to 150 ms, so the queues were real.

I expected the steady overhead to be the cause: in one draw, the first transmissions of commands took 43,000 frames on hops, their copies 117,000, and pings and acknowledgements 230,000. Cutting that by a fifth gained little.
Counting the frames of each 100 ms showed the cause instead. After a keyframe, the load tripled for half a second:

1. The video was spread over four routes on one channel. Each route filled a queue limit of its own, and each standby was measured with trains of up to 24 full frames.
2. When the common queue delayed one route, its frames counted as overtaken, and were repaired on another.
3. The routes then failed for missing acknowledgements, and each was pinged every 50 ms, with answers on every other route.

## Changes

They apply to costly routes: those with over two relays, or on a link with six or more nodes. Each row adds to those above it.

| Change | Commands on time | Worst pair | Longest blackout, ms | Frames decodable |
| --- | --- | --- | --- | --- |
| None | 96.9% | 88.7% | 810 | 91.3% |
| Fewer pings from an end without traffic, one answer to a ping, no copies for the prior of the loss estimate, and the wider window below | 97.7% | 91.0% | 870 | 93.3% |
| Video takes one of the routes that share their bottlenecks | 98.7% | 93.3% | 590 | 96.1% |
| Elastic traffic too. A route fails 15 ms later for each relay, and the intervals of its pings and the length of its trains scale with its hops | 99.0% | 95.3% | 425 | 97.6% |
| Final: routes through different gateways do not count as sharing, and no cap on copies | 99.0% | 95.0% | 405 | 97.6% |

The changes within one row were not measured apart. On 20 seeds of `relay-mesh-video`, commands rose from 93.9% to 99.94%, and decodable frames from 89% to 99%. On six seeds of five hops, commands rose from 99.0% to 100%.

**The window.** A route's round trip says nothing about its two directions, so a command had only the deadline less the whole round trip for its queues. Both directions of a mesh hop use one medium. Each hop now adds how far its
one-way delay can be wrong: a sixth of the round trip on a mesh, and half elsewhere. Five hops of 5 ms leave a command 69 ms, not 52. Cellular hops get no such assumption, because their uplinks can be several times slower.

**Barely slow routes.** A route of six hops and 70 ms delivered commands at 81 to 84 ms, while one of five hops was fast. A route of three or more relays that is slow by under 15 ms now keeps the class's deadline, and pays with a shorter window.

## A post's own queue

After the restart of a post with 60 peers on one Wi-Fi channel, its queue stood at up to 3.9 s for eight seconds. The queue failed its mesh paths, and it then probed each of them with every command, 1,000 frames a second, although LTE delivered them.
The relayed commands waited in that queue too. On a link of many nodes, a path that has been failed for 1 s, or has never answered, now gets only pings while another link delivers in time.

| Three seeds, one restart each | Without | With |
| --- | --- | --- |
| Late commands, in all | 11 | 0 |
| Relayed commands on time | 80% | 86% |
| Their longest blackout, mean | 3.8 s | 2.1 s |

Both columns include later changes to the verified delay and to uploads on Wi-Fi. The channel is still full for some seconds after the restart: the other nodes send 3,600 probes a second, which I did not trace.

## What failed

| Trial | Result |
| --- | --- |
| A queue limit of 5 or 8 ms for video on routes | No gain, and about one point fewer frames |
| A hop asks for one acknowledgement of video or bulk in 50 ms | Half a point fewer commands, and a third less bulk. The hop's model probably takes the silence for a queue. |
| Handshakes to peers out of range every 20 s | No change |

## Fresh draws and real daemons

"After" is a trial merge with the trees for groups and with unfinished changes to the verified delay, to uploads on Wi-Fi and to a hub's dead paths, so these rows do not isolate the routes' gain.

| Ten fresh campaigns, means | 07dc61c | After |
| --- | --- | --- |
| Late commands, in all | 34 | 0 |
| Commands on time | 95.1% | 97.7% |
| Worst pair; in the worst draw | 84.6%; 59% | 92.3%; 76% |
| Longest blackout; draws within 500 ms | 956 ms; 3 | 540 ms; 6 |
| Frames decodable | 83.9% | 92.4% |

The target of 99.9% on the worst pair is missed in every draw.

Real daemons ran on a host with three times as many runnable threads as cores. Three runs of five hops had 97.0%, 98.8% and 100% of the commands on time and none late. The first missed its bound.

The audit ran twice for 60 s, with 36 daemons on a Wi-Fi channel that uploads fill. With only the routes' changes, 81 relayed commands were late and 63% of 4,400 were missed. With the other changes too, 2 were late and 74% were missed.
A command took 45 to 55 ms over two hops whose idle delay is 11 ms, so the longer routes delivered almost nothing, for up to 12 s after a restart. The first record, with 64 daemons, had missed 76% and delivered about a third late. Uploads must leave more of the channel idle.

## Cost

Where relayed commands alone exceed a thin mesh (`relayed-commands-exceed-shared-mesh`), 21% are on time instead of 33%, and uploads get a third more. The other two overloads of a thin mesh gained.

## Uploads yield to the hops' queues

Ten uploads on a moving mesh (`relay-mesh-uploads`) cost 14% of the commands. Nearly all of those arrived and were discarded. Each mesh hop added 5 to 8 ms on average, to the uploads' frames too, and a route with a cellular hop has 17 ms for all its queues.
The uploads did not yield, probably because their controllers had measured that queue as jitter.

A hop knows its idle delay. On a mesh of six or more nodes it now marks a frame that has waited for over 3 ms, the acknowledgement returns the mark, and the origin lowers a limit on its elastic traffic (`RouteLoadLimit`), to 32 kbit/s at least.

| Signal, on 2 to 4 tuning seeds | Commands on time | Worst pair | Uploads, Mbit/s |
| --- | --- | --- | --- |
| None | 90.3% | 73% | 10.0 |
| The link's median queue exceeds 4 ms | 93.5% | 78% | 8.3 |
| The frame's wait exceeds 4 ms, and that median is not 0 | 97.0% | 90% | 8.4 |
| The mean wait of the link's small frames exceeds 2 ms | 99.65% | 98.8% | 5.7 |
| The frame's wait exceeds 4 ms | 99.4% | 97.8% | 5.7 |
| It exceeds 3 ms, with a lower minimum rate (chosen) | 99.9% | 99.75% | 4.7 |

The median fails because it allows a large frame the transfer time of a very slow link. The second and fourth rows are from other builds than the rest.

Video had a fault of its own. Beside a second route it took a shard that only waited for lost, and its repairs exceeded its source. A live costly route now needs a report of the loss. That alone took commands from 92.9% to 97.0% on four tuning seeds of "video" below.

| Eight fresh seeds, e72022e9 and after | Commands on time | Worst pair | Longest blackout, ms | Frames | Uploads, kbit/s |
| --- | --- | --- | --- | --- | --- |
| Uploads | 86.2%; 99.90% | 68%; 99.6% | 675; 0 | | 10,200; 5,000 |
| Video of 2.5 Mbit/s over four hops, groups and logs | 89.5%; 91.7% | 77%; 83% | 460; 300 | 78%; 87% | 370; 250 |
| Groups and eight command streams | 86.5%; 89.3% | 76%; 79% | 910; 770 | | |

"After" includes the fewer small frames on Wi-Fi. In the last two rows only the loss of uploads exceeds the noise. Two of the eight seeds had uploads below the scenario's bound of 2 Mbit/s.

**Cost.** Uploads halve, also on a mesh without commands: a relay beside the commands' route does not know of them. On a mesh that other traffic keeps full, relayed uploads stay at the minimum rate.

| Dropped | Result |
| --- | --- |
| Video's peak rate follows the marks too (the commit "Lower relayed video's peak rate behind a queue on its mesh hops") | Commands 98.7% instead of 91.7%, and frames 30% instead of 87%. Without the video that mesh delivers 99.8%. |
| Video paced at 2.2 to 3 times its mean rate | Within the noise |
| One copy of a command for each route, or never counting the prior of the loss | No gain |
| A congested link forwards a search without a route to any depth | With 66 nodes on one full channel, the longest blackout of distant nodes fell from 18 to 7 s, but their late commands rose from 7 to 51. |

## What remains

A post's death costs each pair that sends to it about eight commands. Most other misses are on routes of a cellular hop and three or more mesh hops, which tolerate a queue of only 20 ms, while a keyframe of 46 kB takes 50 ms of the channel on four hops.
Only a queue with priorities in the radio, or synchronized clocks, would let those commands pass.
