# Routes of up to eight hops

This records the first design, the commit "Find routes of up to eight hops". It was set aside until the [airtime budget](airtime-budget.md) existed, and [changed for moving nodes](moving-routes.md) then.

## Problem

A route had at most two relays, so a crew five hops from its post got nothing. [The tree](tree.md) will find such routes, but it needs a beacon and roles that do not exist yet.
The forwarding of long source routes, and standbys for them, are needed either way, so they came first, and queries find the routes until then.

Two simulated loads judged each step. "Five hops" is 15 nodes in six ranks on one Wi-Fi channel without spatial reuse, with 6 ms a hop, commands, group voice, video, uploads and the death of two relays.
"Campaigns" are the first 24 s of draws of the family `campaign` with 64 nodes, whose meshes the groups already fill.

## The search

A query between neighbors is unicast, so a flood would cost a frame for every pair in range. Each query therefore carries a Bloom filter of its sender's fast neighbors, and a relay passes
its first copy to four nodes outside the filter. The search moves outward, and is not forwarded at all where everyone hears everyone. This replaced the query to any four neighbors for a second relay.

| Step | Commands on time, five hops | Packets a second | Runs that missed a bound |
| --- | --- | --- | --- |
| The search, with standbys until no relay is on every route | 96.4% | 4,790 | 7 of 10 |
| A partly separate standby only after four rounds have found no wholly separate one | 98.1% | 4,510 | 6 of 10 |
| Copies on a route of over two relays count as costly | 99.2% | 3,550 | 1 of 10 |
| Final, on fresh seeds | 99.1% | 3,690 | 2 of 40 |

With real daemons, three runs of five hops met every bound, with 98.7 to 99.1% of the commands on time. They preceded the last two rows of the next section's table, and in two the emulator stalled
for about 10 ms. All figures precede [peers on demand](peers-on-demand.md).

A free path is planned for 8% loss and a miss ratio of one in a million, which gave six copies of each command, and thirty frames over five hops. Treating routes of two relays as costly too
lost a command in one of eight runs of `relay-two-hops`, so they stay free.

Fewer copies exposed an assumption. The plan survived the loss of any one path, and a test with four routes put both copies on two that shared the relay that died. It now survives the loss of any one relay.

One run lost a crew's positions for 20 s. The link's budget allowed one query a round, and that always went to the same neighbor, which led nowhere. The first neighbor now rotates.

Acknowledging relayed video less often on each hop saved 2% of the packets and no commands, and was dropped.

**The remaining misses are the clock bound's.** The round trip is 67 ms, so a command that queues for 10 ms behind a keyframe is discarded at a true age of about 50 ms. On eight seeds, 99.98% were on time without the
video, and 99.93% with it and `clock_error_ms`. The target is 99.9% without either.

## Who may search far

I first let every search go eight hops. It made the campaigns much worse, because every member of a group asks for every other.

| Deep searches for | Draws | Commands on time | Late commands | Packets a second |
| --- | --- | --- | --- | --- |
| Nobody (before) | 3 | 79% | 67 | 9,500 |
| Every peer | 3 | 58% | 1,811 | 15,500 |
| Peers with any traffic | 3 | 70% | 1,160 | 13,500 |
| The same, and a congested link forwards only for commands without a route | 3 | 80% | 458 | 11,400 |
| Nobody (before) | 6 | 80% | 376 | 10,200 |
| As the fourth row | 6 | 76% | 1,733 | 11,900 |
| Only peers with unicast traffic or a backlog | 6 | 84% | 534 | 10,200 |
| The same, and a congested link forwards only to a second relay (final) | 6 | 86% | 559 | 9,700 |

So group packets do not yet cross more than three hops by themselves. Forwarding to two neighbors in place of four gained nothing. Late commands are more frequent than before in three of the six draws, and
five times as frequent on [a mesh with more distant commands](bugs/campaign-late-commands.md). The uploads' goodput fell from 122 to 105 kbit/s on average.

## What it costs the short routes

With the first search, twelve `relay-` scenarios and seven with NAT, restarts or gateways showed no change of a class on six seeds, and three of them none on twenty more. A first format made every query one byte longer, and a deep one at least seven. With it, four of eight seeds of `serial-failover` failed, against one before. A query now keeps its id and depth in header fields that
only other messages use, and omits an empty filter, so it is as short as before where a radio is the last link.

Relays first chose the four neighbors at random. One fixed seed each of `allocator-faults` and `relay-restart-uploads` then failed, although neither was worse on 24 and 30 fresh seeds. Taking the neighbors
in turn, as the old search did, draws no random numbers, and both seeds pass again. That is chance, not a gain.
