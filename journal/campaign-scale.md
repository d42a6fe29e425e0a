# Groups at the size of a campaign

## Problem

[The group trees](group-tree.md) worked for 66 nodes. On a slow mesh they delayed commands more than pairwise multicast had, 250 mutual peers got 76% of their voice, and no run of 1,000 nodes had finished.

All figures are simulated, on one seed unless a row says otherwise, and on a busy machine. The campaign figures come from divisions of `campaign.toml`, with its events compressed into 30 s: division A
(157 nodes), and divisions B and F (220 nodes, 20 to 28% loss). The changes were tuned on those same runs, which overstates them.

## Commands on a slow mesh

A trace of the airtime budget showed three causes.

| Cause | Change |
| --- | --- |
| With fewer than six nodes, a talker tolerates a queue of 60 ms unless it has commands itself. | Each group frame says whether its sender has commands on the link. |
| A node at 1 kB/s found that its own reduction had not ended the queue, tolerated it, and released a backlog of 100 kB/s. | Waiting positions regain their rate by a fifth in a second, and the tolerance ends with the queue. |
| A queue made idle sessions look quicker, so several nodes became hubs. | A node keeps a working parent during a queue. |

| Commands, 8 to 10 seeds | Pairwise | First trees | Now |
| --- | --- | --- | --- |
| Voice overloads 500 kbit/s | 98.8% | 94.1%, late on 2 seeds | 98.2%, none late |
| Positions overload 2 Mbit/s | 99.4% | 93.9%, late on 1 seed | 98.3% (94.1% at worst), none late |
| The same without the gradual rate | | | 96.5% |

Frames of neighbors without a session now count as load and give samples. Their own gain was not measurable on these small meshes.

## One mesh of 250 mutual peers

| Step | Voice | Commands |
| --- | --- | --- |
| Before | 76% | 84% |
| Updates of the trees no longer scan all neighbors, with the changes above | 83.7% | 97.6% |
| One forwarder in place of seven, shared frames, and slower idle connections | 99.9% | 98.3% |
| The whole 60 s, with a new key pushed to three neighbors of each node | 99.3% | 99.4% |

The hysteresis for a parent had exceeded the weight of a hop, so a needless forwarder kept its leaves for ever. The lost commands of the last two rows coincide with the key's rotation after the start, which a large fleet
now skips. The case was not run again after that. The hourly rotation and a revocation still queue such a mesh for about a second.

## A division of five hops

| Traffic and events | Step | Voice | Oldest position |
| --- | --- | --- | --- |
| Groups, and the loss of LTE and of a post | Before | 89.7% | 18 s |
| | A node does not replace a working root for a better tag, and waits briefly before it makes a leaf forward | 99.5% and 99.98% (2 seeds) | 10 s |
| Groups with certificates and a revocation, B and F | Before | 70.6%, 26 late | 28 s |
| | Thinned positions exempt from a node's share of the budget, and one root draws the key | 52.4%, 641 late | 18 s |
| | A policy is announced to three idle peers at once, and a node seeks 14 idle neighbors | 86.0%, none late | 10 s |

With all classes and no event, over three seeds:

| Step | Voice | Commands | Logs, kbit/s |
| --- | --- | --- | --- |
| Before (2 seeds) | 54% | 80% | 760 |
| Relayed video and bulk yield to a queue of 3 ms | 80% | 89% | 430 |
| Beacons no longer report elastic traffic | 92% | 93% | 480 |
| One copy of forwarded voice during a queue | 95% | 93% | 470 |
| The last two without the first | 76% | 89% | 640 |

These rows are of a prototype with nearly the constants of `RelayedLoadLimit`. The mesh carries 95% of the commands without any group, and 98% without video, so the rest is the cost of routes and of relayed video.

**A forwarder skipped whole talk spurts.** It did not forward to a node that had said that it heard the talker. After that node had moved out of range, the claim stood until enough of the talker's rare beacons were missed.
On one seed, not skipping on a mesh of several hops cut the longest blackout from 6.5 s to 0.46 s, and the oldest position from 14 s to 4.8 s.
That fix is not in the code: with it, seed 1 of `overload-voice-on-thin-mesh` had 98.9% of the worst pair's commands and missed its bound, which was not traced. It is the commit "Forward a talker's packets on a mesh of
several hops even to nodes that once heard it". The figures of `campaign-groups.toml` below may include it.

**Late voice.** A stream whose packets queued counted as slow, so a copy that had crossed LTE four times got a longer deadline. A detour is now compared with the confirmed delays alone. Ignoring the packets' ages
for every forwarded packet was simpler, but lengthened the blackout of `multicast-satellite-failover` from 0.3 s to 0.75 s. The run that showed the fault had stopped showing it before this change, so no test covers it.

## Cost

Division F has 146 nodes. Before the traffic starts, with every node listed as a peer of every other:

| Nodes in the fleet | 220 | 1,000 |
| --- | --- | --- |
| Frames a second for each node on the mesh | 9.0 | 9.0 |
| kbit/s for each node | 8.9 | 9.0 |
| Sessions of each node | 11.4 | 11.5 |

Memory is not flat with `[[peer]]` lists: the simulator needs about 4 MB for each node at 376 nodes, and 7 MB at 1,000.

At first, half of the time went into updates of the trees, which any neighbor's beacon started and which scanned all neighbors six times. Now no function takes 3%. A simulated second of the whole campaign still costs
about 15 s of CPU, against about 2 s for division A alone, so `campaign.toml` needs over 20 minutes. **No run of 1,000 nodes has finished.** One reached 19 s of traffic.

## Wrong guesses

- A beacon's report of its sender's video and bulk was to tell the neighbors that a queue is not theirs. It turned off their budgets while the video did not yield. The commit "Batch forwarded voice, and tell neighbors of elastic traffic" has it.
- Requiring the whole load to fall before a queue is tolerated gained no command, and cost 15 points of voice in `multicast-many-members-rise`.
- A fixed threshold for dropping relayed video raised voice only from 51% to 61%.

## Open

- Commands on the worst pair of a loaded division are at 45 to 80%, and video for a viewer deep in the mesh is mostly lost.
- Voice between divisions has 40 ms beyond its route's delay, so any queue loses it. Five talkers at once fill a mesh with 28% loss: the two trees need about twelve forwarders, and each packet's header is half its size.
- `campaign-groups.toml` delivered 96.5 to 99.9% of its voice on six seeds, and one of them missed its bound of 97%.
- One seed of `multicast-slow-talker` had a blackout of 9.6 s on an intermediate build. Its cause is unknown, and twelve seeds of a later build had none.
- An early run of division A ended with seven messages undelivered after the drain, which counts as `bulk.lost_count`. They were not traced.
- `priority` under overload, fresh draws of the family and real daemons were not measured.
