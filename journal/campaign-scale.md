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
[That is fixed](bugs/forwarder-skips-speech.md).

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
about 15 s of CPU, against about 2 s for division A alone, so `campaign.toml` needs over 20 minutes. A profile of the whole campaign is as flat, and shows no work of a node that grows with the fleet, beyond the positions that it receives.

## The whole campaign

`campaign.toml` takes 21 minutes and 9 GB. Each column is one run of seed 1. The changes were tuned on divisions of that file. "After" has a build from before the last small changes, and also has the cuts of pings and acknowledgements on Wi-Fi.

| Measure | Target | Before | After | After, with certificates |
| --- | --- | --- | --- | --- |
| Voice, and its worst listener | 99%, 97% | 77.4%, 55% | 91.5%, 74% | 89.4%, 64% |
| Longest gap in voice | 1 s | 5.3 s | 2.3 s | 4.8 s |
| Commands, and their worst pair | 99.9% | 86.8%, 40% | 89.5%, 43% | 89.9%, 45% |
| Late commands | 0 | 24 | 7 | 16 |
| Oldest position in a division | 15 s | 34 s | 18 s | 24 s |
| Oldest elsewhere, and the 99th percentile of pairs | 60 s | 51 s, 24 s | **77 s**, 32 s | **78 s**, 38 s |
| Decodable frames, pooled | | 61% | 65% | 66% |
| Logs, kbit/s | 7,220 | 5,392 | 6,041 | 5,202 |

With spatial reuse, the transmissions of division F can add up to about 140% of the time. Alone, with all classes, they were: group frames 58%, relayed commands 35%, acknowledgements 17%, pings 10%, hellos 5%, and relayed video and logs 6%.
The positions of 1,000 nodes added up to 30 points. Voice is lost when that sum is reached, so fewer bytes helped and more copies did harm.

Each row is one change alone, on divisions B and F with groups only, on one seed. Runs this near the capacity differ by a point or two by chance.

| Change | Voice | Group airtime of both meshes | Kept |
| --- | --- | --- | --- |
| None | 96.9% | 141% | |
| One copy from a forwarder among many | 97.6% | 136% | Yes, from six in range. From four, five hops with 10% loss missed 99%. |
| At least 9 ms between a forwarder's frames | 96.8% | 131% | 6 ms, and 12 to 18 ms during a queue |
| At least 16 ms | 95.7% | 123% | No: voice between divisions expires |
| Voice never waits for the budget | 97.9% | 142% | Only at a load that the link has carried, or without a long queue |
| Trees that may share all forwarders | 97.9% | 117% | No: the worst listener fell from 91 to 88%, and a position reached 16 s |
| Copies by the forwarders that the worst child hears, with two of the above | 95.4 to 96.7% | 161 to 165% | No |
| The kept ones, with half the copies from a source | 98.3% | 129% | |
| Also no hello to most idle neighbors, and no ping to one whose beacons have stopped | 99.0% | 141%, but unicast from 54% to 40% | Yes |

- **Remote positions every 16 s in place of 8 s.** With 784 further origins, the kept changes raised voice from 91.1% to 93.5%, and this one to 99.4%. It costs the bound of 60 s for a few pairs, because three losses in a row reach it.
  Exempting those positions from the budget left the oldest at 64 to 68 s. Second copies near the ends of the mesh gave 58 and 68 s, and cost 4 points of voice. Neither was kept.
- **A forwarder sent more frames as the queue grew,** up to 180 a second, because a packet that had used its time left at once. With 14 talkers, the longer interval during a queue raised voice from 93 and 72% to 94 and 86%.
- **Competing link keys.** After a revocation, the root's key reached 142 of 146 nodes in 1 s. The other four drew their own, which replaced it three times, and frames were unreadable for 5 s. The root's key now skips an epoch.
  Unreadable frames fell from 18,731 to 202 on that seed. One push from each node in place of three, with quicker requests, then raised voice from 97.9% to 98.8% (three seeds, no logs).
- **A lost post lived on** in its tree for 3 s, as nodes followed each other's outdated announcements on routes of up to ten sessions. In one run, 137 voice packets were late on such a route. A node that loses its session with the root now ignores
  other routes to it for 3 s, if another post answers. On eight seeds of 72 nodes, the changes of gateways fell from 109 to 39, and the longest route from 7 sessions to 4. Voice stayed at 98.5 to 98.7%. Late packets showed on neither side, so their end is not proved.
- **Fewer forwarders,** by a parent's score that grows with the logarithm of its children, gave 11 in place of 16 in division F. Voice fell from 95.8% to 93.5% there, and did not change in division A (four seeds each). It was not kept.

On six seeds of division F with all classes, voice went from 51 to 89% (mean 78%) to 76 to 97% (mean 89%), and commands stayed at 87%. An intermediate build had 98 to 99% on three of them. Guided searches for uploads,
more copies among few forwarders and other changes of routes came in between, and which of them cost that was not separated.

A node of division H (71 nodes, positions only, 20 s) while other divisions join the fleet. Memory is the simulator's peak divided by all nodes.

| Nodes | Frames a second | Control, kbit/s | With positions, kbit/s | Sessions | MiB |
| --- | --- | --- | --- | --- | --- |
| 121, with `[[peer]]` lists | 11.5 | 6.7 | 34 | 26 | 3.0 |
| 298 | 11.9 | 7.1 | 40 | 29 | 3.9 |
| 1,000 | 11.0 | 6.4 | 42 | 30 | 8.5 |
| 121, with certificates | 13.8 | 8.6 | 33 | 23 | 3.9 |
| 298 | 12.9 | 7.8 | 37 | 26 | 4.0 |
| 1,000 | 15.5 | 10.0 | 51 | 29 | 4.5 |

## The merged code

One run each of 31abe67, on seed 1. Voice and the worst pair are worse than on the intermediate build above, which lacked the later changes to groups, routes, deadlines and Wi-Fi's
turns. Which of them costs it was not traced, and one seed cannot separate that from noise for the worst pair. Each change had been judged on smaller fleets, because a run takes 20 minutes.

| | e72022e, listed | 31abe67, listed | 31abe67, certificates |
| --- | --- | --- | --- |
| Commands, and the worst pair | 86.8%, 40% | 87.8%, 25% | 87.6%, 41% |
| Voice, and the worst listener | 77%, 55% | 84%, 52% | 84%, 57% |
| Longest blackout of commands, and of voice, s | 6.9, 5.3 | 4.6, 12.3 | 7.9, 13.5 |
| Oldest local and remote position, s | 34, 51 | 24, 78 | 14, 78 |
| Uploads, Mbit/s | 5.4 | 4.9 | 4.1 |
| Late packets | 24 | 0 | 6 |

With real daemons, 120 nodes ran, and 180 exceeded the host's limit of 20,000 file descriptors: the lab opens a socket for each pair of position sender and listener.
No cluster was used. The 120 real daemons already miss the targets, as the simulation does, so whether 1,000 would meet them was not an open question.

## Wrong guesses

- A beacon's report of its sender's video and bulk was to tell the neighbors that a queue is not theirs. It turned off their budgets while the video did not yield. The commit "Batch forwarded voice, and tell neighbors of elastic traffic" has it.
- Requiring the whole load to fall before a queue is tolerated gained no command, and cost 15 points of voice in `multicast-many-members-rise`.
- A fixed threshold for dropping relayed video raised voice only from 51% to 61%.

## Open

- [The campaign misses most of its targets](bugs/campaign-misses-its-targets.md).
- One seed of `multicast-slow-talker` had a blackout of 9.6 s on an intermediate build. Its cause is unknown, and twelve seeds of a later build had none.
- `priority` under overload and fresh draws of the family were not measured.
