# Groups without pairwise state

## Problem

[Pairwise multicast](multicast.md) gave each sender a session, a key grant and a rate controller for each member. Shared voice collapsed from about 100 members and took the commands with it, a
member two hops away needed relayed copies, and a gateway had to be a member. [A prototype](tree.md) had shown that a tree can carry groups. This entry records its construction in the engine.

Figures are from the simulator, on one to three seeds unless a row says otherwise. "Pairwise" is the earlier design with the airtime budget and the routes of eight hops, unless a row names ba2e32f.

## Design

| Question | Chosen | Alternative, and why it lost |
| --- | --- | --- |
| What covers a lost forwarder? | A second tree with the opposite tie-breaks, which avoids the first one's parents | The prototype's counter, where a node forwards what it has not heard often enough. Not built: with a link delay near the wait, no neighbor's copy arrives in time to suppress any. |
| What proves an age? | Each beacon echoes its neighbors' lowest raw delay, which bounds one hop by causality. A packet carries the sum. | Bounds on the root's clock. Not built: their error is that of both routes to the root, also between two neighbors, and they restart with the root. |
| Which deadline applies? | The unicast rule on the whole route, capped by the origin's direct path if the two are connected | The route alone made 3,289 packets late on a metered mesh without broadcasts, where the tree is a star of two hops. A further repair window on slow routes was unsound. |
| Who crosses LTE? | One elected gateway for each mesh and tree | |
| Which groups does a node forward? | Those in a Bloom filter of its subtree | |
| How are positions thinned? | The origin marks each object's first position in periods of 2, 4, 8 and 16 s, so all forwarders keep the same ones | |
| Who copies video? | A post, with an ordinary flow to each viewer, so a slow viewer sheds only its own frames | Any member near the center. It was built, and removed because a forged solicitation could then name any peer as the source of another's video. |

## Keys

The first version had one key for the fleet. It let every node read and forge every group, so a second layer seals the payload under a secret of the group.

| | Pairwise design | Now |
| --- | --- | --- |
| Reads a group | A sender's peers that list it, and a gateway's | Nodes that list it or send to it, and that a chain of such peers connects. **Wider** in a fleet whose peering is not complete. |
| Forges voice and positions | The same nodes | The same nodes |
| Forges video | Nobody | A post that is a member. **Wider.** |
| A forwarder that is no member | A relay saw sizes and times, and could drop | It also sees addresses and ports, can offer a false route to the root, and is trusted with the age, so it can replay a packet that a member has not seen or has forgotten. **Wider.** |
| A listener without a key | Saw a key id | Sees the sender's tag |
| Commands | Pairwise only | Pairwise only |
| A reload removes a peer, or a policy revokes it | That sender drew new keys, and the gateway had to remove it too | One node's removal replaces the link key for all. The peer then gets only direct copies from nodes that still list it. |
| A restart removes a peer | At once | As after a reload, because the daemon keeps the keys of its previous peers |
| A certificate expires, or a node without a session is revoked | That sender drew new keys | A post draws a key within 250 ms, or another node within 3 s |

## Results

| Scenario | Measure | Pairwise | Trees | Target |
| --- | --- | --- | --- | --- |
| `multicast-across-ridge` | Voice, positions | 78.9%, 71.4% (ba2e32f) | 100%, 100% | 90% at worst, 99% |
| `multicast-video-hub` | Decodable frames | Not measured | 92%, which is the bound | 88% |
| `multicast-voice` | Voice | | 99.99% | 99.5% |
| 19 members on a mesh and LTE, while each post dies | Voice, longest blackout | 90 to 92%, 1.6 to 4.5 s | 98.8 to 99.4%, 0.16 s (6 seeds) | |
| The same | Worst pair | 70 to 78% | 89 to 96% | 96% |
| The shortened campaign, seeds 21 to 23 | Voice | 36 to 50% | 95.2 to 99.0% | 99% |
| The same, seeds 21 to 25 | Worst listener | 0 to 7% (21 to 23) | 83 to 97% | 97% |
| The same, seeds 21 to 23 | Commands | 96.6 to 98.2% | 98.2 to 99.2% | 99.9% |
| `overload-groups-on-multihop-mesh` | Voice, commands | 31 to 49%, 66 to 89% | 99.2 to 99.9%, 79 to 84% | |
| 120 mutual peers on Wi-Fi, before the last changes | Voice, commands | Not measured | 99.99%, 100% | 99%, 99.9% |
| 250 mutual peers | Voice, commands | Not measured | 76%, 84% | 99%, 99.9% |
| `network-members-start-on-slow-mesh` | Commands | 96.7 to 100% | 100% | |
| `network-multicast-sudden-overload` | Commands | 97.8 to 98.9% | 99.4 to 100% | |
| `network-multicast-voice-overloads-slow-mesh`, 8 seeds | Commands | 98 to 99% | **84 to 98%**, late ones on 2 seeds | |
| `network-multicast-positions-overload-slow-mesh` | Commands | 98.4 to 99.9% | **87 to 98%**, late ones on 1 of 8 seeds | |
| Group voice on a thin mesh | Voice | 95 to 99% | **93 to 97%** | |

The shortened campaign is draw 11, with 66 nodes for 40 s, a destroyed post, a division without LTE and a revocation. These steps were measured on its seed 11 alone, which overstates them:

| Change | Voice |
| --- | --- |
| First version | 98.8% |
| With the airtime budget, which held forwarders and talkers to about 5 kB/s for 5 s after the post's loss | 92.9 to 95.4% |
| First copies of forwarded voice are exempt, and so is a load that the link has carried without a queue | 99.3% |
| A lost gateway is withdrawn after 400 ms, which lets news arrive over another route | 99.8% |

Six viewers decoded 71 to 74% of the frames at first. Reaching 92% took four changes together: an ingress time at the hub that credits a third of the first hop's round trip, blocks that close by arrival and not by
ingress (the hub had sent 100% parity), a reserve for the second hop in the sender's deadline, and no common backlog for the hub's viewers (without which half of the seeds stayed at 25%).

## Wrong guesses

- Parents chosen by score alone oscillated, because all nodes acted on each other's outdated child counts. The beacons that announced the changes filled the mesh, and 250 mutual peers got no voice. A parent now stays until a review at a random time.
- Penalizing a shared parent also split the trees under a common gateway, whose loss needs an election anyway.
- Announcing the cost of a suspect session made the mesh elect another gateway at each fade.
- Without a fixed cost for each session, both trees hung under the second post, and its loss cut both.
- Direct copies for every stream on a mesh without broadcasts overloaded it with positions. Only dense streams get them.
- A node that only sends to a group drew a secret that could outrank the members'. Its secret now ranks last.
- On a full mesh of 500 kbit/s, neither fewer beacons, nor fewer repeats, nor pings for more queue samples protected the commands. The first two lost more of them.
- Hellos with 98 groups and their seeds queued for 1.7 s when 120 nodes started together. They now share one rate for the link.

## What the whole test suite showed

| Finding | Cause | Change | Gain |
| --- | --- | --- | --- |
| Commands to a shared address never resumed on 1 of 80 seeds | A restarted standby's failed route was never tried, because only packets try one. The pairwise copies had hidden that. | An offer of the route causes a ping | That seed passes |
| Five hops with 10% loss each delivered 97.7% | Forwarders sent two copies, although both trees can share a forwarder | One copy fewer than a source would send at the measured loss | At least 99% |
| Commands missed 99% on 5 of 10 seeds of `overload-voice-on-thin-mesh` | Routine beacons took 120 of 900 kbit/s | A sixth of that rate while the link economizes | 1 of 20 seeds, against 1 of 10 for the pairwise design. Half the rate, or only under a limit: 1 of 10 each. |
| The worst pair of `multicast-post-death` had 89 to 98% | The post held forwarded voice for up to 25 ms to share frames, of a repair window of 37 ms | A packet's age counts against that hold | 96.2 to 99.4% on 24 seeds |
| The first `default` packets to an idle member were lost | The sender does not know the member before its solicitation | It keeps them for 3 s | None is lost. Commands expire meanwhile. |
| The first 3 s of a new sender's voice were lost on 2 of 4 seeds, among members that are not each other's peers | It sealed under the first secret that it got, and passed on only a better second one | A secret younger than the switch delay is replaced at once | The longest blackout is 100 ms on 8 seeds |
| Any node could become the root by claiming to be a post | | A known post outranks a claim | |

- Refusing an unverified claim would cut a node that knows no post off the trees, so a claim only ranks lower.
- The first age credit applied on every hop. It made 121 of 400 seeds of `GroupAsymmetryTest` fail, because a slower hop had no time to spare. It now depends on the hop's delay.
- A revocation of 7.8 s in the shortened campaign was that of a division without any link to a post at the time. With its LTE up, it takes 0 to 79 ms.
- After a post's death, the neighbors count its depth up for 700 ms. Forbidding that, and letting the other post take over at once, did not shorten the gaps (10 seeds).
- Nodes without groups draw the same random numbers as before (`RunIdentity`, `skip_jitter_draws`), so their scenarios have identical reports. The second has no other purpose. Without it,
  `RouteSearchTest.ACommandTakesFewFramesOfAHopThatManyNodesShare` lost 2 of 200 commands, and seed 2 of `allocator-partition` failed, neither of which was traced.

## Open

- A member that no other member is connected to [misses the start of the first speech](bugs/far-member-misses-first-voice.md).
- A post's death costs up to 452 ms of voice (8 fresh seeds; 980 ms before the calmer elections), although the second tree does not depend on that post. The searches of the failing commands queue the mesh for 100 ms at that time.
- [MISS89](bugs/group-positions-starve.md), [MISS90](bugs/one-removal-excludes-a-member.md) and [MISS56](bugs/miss56-positions-behind-foreign-queue.md) are worse than in the pairwise design.
- `priority` and thinning have unit tests, but no measurement in a scenario.
