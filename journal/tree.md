# One tree for routes, groups and time

## Problem

Routes, group keys and time bounds are all pairwise, so a group of N members needs N² sessions, and [a campaign fails](campaign-lab.md) from 66 nodes.
The proposal was one tree. Each post is a root, and nodes that hear none elect one. A beacon lists its sender's path and standby path to each root.
Two such paths give a source route, a group packet follows the tree, and bounds on the root's clock flow down it. None of that had been measured.

## Method

The commit "Prototype a tree for routes, groups and time" has the router, without I/O, and `tree-study`, which runs it for 145 s on the nodes, motion and
loss (5 to 30% for each broadcast) of a drawn campaign. The next commit removes both. One forwarder for each hundred nodes dies every 5 s, one division loses
LTE for 20 s, and then a post dies. Ranges are over three draws, with the family's node count fixed.

The study counts airtime but has no queues, no cryptography and no one-way hops. A hop that carries commands is found dead after 100 ms, and any other after six missed beacons. A group packet
spreads over the state of one instant, five times a second. So the figures rank designs, and promise nothing about a daemon.

## Routes

These have a second, elected root on each mesh, for the reason given below.

| Nodes | 125 | 250 | 500 | 1,000 |
| --- | --- | --- | --- | --- |
| Neighbors, mean | 26-28 | 32-40 | 45-51 | 48 |
| Every node has a path after a cold start, ms | 360-480 | 360-400 | 320-440 | 340-440 |
| Airtime of beacons at the busiest node | 1.2-1.7% | 1.5% | 1.5-2.3% | 1.7-2.1% |
| State of the largest node but a post, KiB | 18-21 | 22-27 | 37-43 | 40-45 |
| Longest outage toward a post on one path, s | 1.0-2.8 | 1.3-5.7 | 0.8-6.0 | 5.0-6.6 |
| The same with the standby, s | 0.3-0.6 | 0.1-0.9 | 0.2-0.7 | 1.6-5.1 |
| The median of those outages, ms | 160-300 | 100-200 | 100-220 | 180-200 |
| The last node forgets a dead post, s | 5.8-6.5 | 6.7-7.2 | 6.4-7.0 | 5.9-7.3 |
| Delay over the best route's, in a division | 1.05-1.25 | 1.05-1.12 | 1.04-1.08 | 1.03-1.07 |
| The same between divisions | 1.01 | 1.01 | 1.00 | 1.00 |

Cost follows the neighbors, not the fleet. A beacon has about 170 bytes. The standby removes most outages, but the rest can exceed the target of 500 ms.

- **Roots at the posts alone give bad routes within a division.** Each engine has its own hop to the post, so the paths of two crews often meet only there. At 250 nodes, joined paths took
  5.7 to 7.9 times the best delay. Skipping ahead to any neighbor left 2.0 to 2.3, and 20 to 27% of the routes still crossed LTE twice. A root on each mesh, elected
  whether or not a post is heard, gives the figures above for 0.3 points more airtime.
- **That root also bridges the loss of the posts.** Without it, a division took 6 to 12 s to agree on a root, because stale paths circulate until the root's sequence number times out. With it, all
  agreed within 0.12 s in seven of twelve runs. In the others they took 1.3 to 21 s; the cause is unknown.
- **A post's death needs no repair,** since every node already has paths to the other. The sender must notice the silence itself, as the tree takes 7 s.
- **An idle path is often broken.** 3 s after the deaths, 13 to 27% of the routes had a dead hop, which only six missed beacons or traffic reveal. The first packet on a route will need the standby, or a repair at the relay.
- **Eight hops are not quite enough.** Up to 1.6% of the routes between divisions had nine or ten.

## Groups

Voice to everyone, at 1,000 nodes. "Copies" repeat a packet in the sender's next frames, which costs bytes but no further broadcasts.

| Who forwards | Broadcasts for a packet | Within 150 ms | Worst listener | Longest gap, s |
| --- | --- | --- | --- | --- |
| Everyone | 985 | 100% | 99.9-100% | 0.2 |
| Multipoint relays (RFC 3626), from a perfect view 2.5 s old at most | 77-115 | 83-92% | 25-35% | 5.4-6.4 |
| The same, three copies | 122-166 | 95.4-98.9% | 73-83% | 3.2-5.0 |
| Parents | 255-263 | 99.4-99.6% | 53-76% | 3.0-14 |
| The same, three copies | 256-263 | 99.8-99.9% | 71-95% | 2.8-14 |
| Parents and standbys, three copies | 472-481 | 99.98-100% | 94-99% | 0.4-3.0 |
| Any node that hears under three senders in a random wait | 235-251 | 99.8-99.96% | 94-97% | 0.4-0.6 |
| Parents at once, and others by that counter, two copies | 273-284 | 99.99-100% | 95-98% | 0.4-2.0 |

The targets are 99%, 97% and 1 s. I expected the tree with copies to meet them. It does not, because a listener sends nothing and so learns of its parent's death only from missing beacons. Copies repair
loss, not absence. The counter needs no detection, and costs 7% more broadcasts on top of the tree. Alone it adds up to 20 ms on each hop, and in sparse divisions of the 125-node draws fell to 93%.
Multipoint relays send the least, and for that reason have no redundancy left at 30% loss. With the last row, a post's death cost at most 0.4 s, and a division's loss of LTE 0.8 to 2.2 s.

Preferring a parent that already has children, by 4 ms, saved about a seventh of the broadcasts at 250 nodes, with no clear effect on delivery. At 12 ms, above a hop's cost, few engines
kept the post as their parent, and a third of the voice was lost (one draw).

Every variant sends 135 to 470 unicast copies of each packet over LTE, as both posts serve every engine, and many engines upload it. That needs an elected gateway or two for each mesh, and was not tried.

## Time

A node's bounds on the post's clock are 50 to 70 ms apart, the round trip over LTE, and never excluded the true time. A listener must add that to a packet's age, even when the talker is beside it.
Of the voice that arrived within 150 ms, 99.6 to 99.9% could be proved so at 1,000 nodes, but only 81% in the worst smaller draw. Bounds on the clock of the mesh's own root would avoid this within a division.

## Positions

Each node has a position of 200 bytes every 2 s. The origin marks each one for its division, for everyone or for neither, so forwarders keep no state. They send what arrives within 50 ms in one
frame, by parents and the counter. At 1,000 nodes, with broadcasts at 12 Mbit/s:

| Interval in the division; everywhere | Mean airtime | Oldest in a division, s | Oldest elsewhere, s |
| --- | --- | --- | --- |
| 2 s; 2 s | 119-121% | 6-8 | 8-12 |
| 4 s; 12 s | 28% | 8-12 | 28-36 |
| 6 s; 28 s | 16% | 13-16 | 65-70 |

The middle row meets the targets of 15 and 60 s. Each interval must be about a third of its target, because two losses in a row occur among so many pairs. The busiest node then hears 55 to 64%
of airtime, which is too much beside voice and video, so far positions must also become smaller. The sum counts all senders in range as if they could not overlap.

## Decision

Build the tree, with three changes: a root on each mesh beside the posts, the counter as a backup for group packets, and time from the nearest root.

It is not in the daemon yet, because it needs two things that do not exist: a broadcast beacon that a node can authenticate without a session with its sender, and a way to know that a node is a post.
Over today's pairwise sessions each beacon would be 30 to 50 frames. Until then, queries find the routes. The tree can reuse the forwarding and standbys of [the long routes](long-routes.md).
