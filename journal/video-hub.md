# A hub must not be worse than no hub

A post that is a member of a group copies the group's video for each viewer, so that it crosses the sender's uplink once. Independent testers (models) found eleven ordinary fleets in which viewers got nothing through
it, or in which it went unused. The lab had missed them, because its one scenario has one drone, one group and direct LTE paths.

## Causes

| Cause | Bugs |
| --- | --- |
| A subscription named only the origin, by `PeerId`, and a viewer held 32. | [A second group](bugs/client-hub-second-group-stops-video.md), [many senders](bugs/client-hub-rtcp-reports-block-video.md), [a sender that is no peer](bugs/network-star-fleet-gets-no-group-video.md) |
| The sender, the viewer and the hub each had their own test of who can be a hub. | [`relay = false`](bugs/client-hub-without-relay-drops-video.md) |
| That test saw only direct, unmetered paths, and took any subnet for a mesh. | [A gateway](bugs/video-viewers-behind-gateway.md), [a modem](bugs/client-hub-unused-on-cellular-uplink.md) |
| The hub treated a copy as its own packet. | [The class](bugs/client-hub-drops-video-without-rule.md), [the focus](bugs/client-hub-ignores-focus.md) |
| Neither end measured what arrived. | [A weak link to the hub](bugs/client-hub-chosen-over-fast-direct-link.md), [a weak link at the hub](bugs/video-hub-downlink-too-slow.md) |

## Design

- A subscription is a `StreamSelector`: a group, a class and the origin's tag. Above 128 for one hub, they become one for each group, so no number of senders silences any.
- `can_forward` says at both ends whether a post can be a hub, and `select_source` chooses a viewer's source. Both use a `VideoRoute`, which also covers relays. Its changes cause no update of the trees, so
  simulations without group video are unchanged. Solicitations refresh it.
- The sender names a hub whenever it has a quick one, also on its own mesh. The post is a member and gets its copy anyway, so naming it costs nothing. Members that are next to both still get their copies unasked.
- The sender tells the hub its priorities and its focus in hellos. The hub changes the priority of the running flow, because a new flow could overtake the old one.
- Each solicitation carries the sender's count of packets, from which `HubBypass` computes the viewer's share.

| Option for a starved viewer | Result |
| --- | --- |
| Always prefer a sender on the viewer's mesh | Rejected by reasoning: twenty engines with good LTE would put twenty copies on the mesh. |
| Compare the estimated rates of the two paths | Rejected by reasoning: an idle path's estimate is 100 to 500 kbit/s whatever it can carry, and the bottleneck may be before the hub. |
| Measure, and try a distant sender after 10 s | A dip of the drone's uplink starves all viewers, and their direct copies prolong it: 65% decodable instead of 72%. |
| Try it after 10 to 20 s, by the viewer's tag | Far worse: 49%. The first two viewers got good direct copies and kept them, which starved the hub's copy for good. |
| The same, but never while the sender reports that it sheds the hub's copy | Chosen: 71%. |

A hub whose own downlink is slow looks like such a dip, and only direct copies can tell the two apart. Viewers must not decide that one by one, as the table shows. So the sender does, in `HubSuspension`: after 20 s
it names no hub, and it returns unless the direct copies do well. With a post on 1 Mbit/s and two fast viewers, 39% of a minute's frames are decodable instead of 0%, where 67% is the bound. A dip of the drone's own uplink
for 30 of 80 s costs 4 points more (49% instead of 54%, three seeds). A sender whose streams take turns on its uplink does not try, because the trial would harm the running one.

## Measurements

Simulated decodable frames, for all viewers and in parentheses for the worst one, as the mean of four seeds.

| Fleet | Before | After |
| --- | --- | --- |
| A drone on a mesh, a gateway with a 6 Mbit/s uplink, and four offices behind the post | 30% (0%) | 100% (100%) |
| The same with the post as the gateway, and eight offices | 22% (0%) | 100% (100%) |
| Two drones, and viewers on their mesh, on LTE, on both, and on the mesh with 600 kbit/s of LTE | 89% (0%) | 99% (90%) |
| Two drones, a post and four crews on one mesh | 100% (100%) | 100% (100%) |
| Six offices on LTE | 99.8% (99.2%) | 99.2% (97.8%) |
| The same, and the drone's uplink falls below the stream for 12 of 60 s | 71% | 71% |

The difference with six offices is within the seeds' spread.

## Wrong guesses

- Spreading the viewers' trials in time was meant to lower their cost, and tripled it. Simultaneous trials had at least all failed.
- One test scenario gave 1% before and after, which looked like a hub that locks itself out under overload. Its viewers were not peers of the post, so it had no hub at all.
- Accepting a hub's copies from unknown origins at first opened a hole, which was found by reading. If the post's prefix is `0.0.0.0/0`, a guest's packet matches the post's route, and would have had the post's right to
  command. A packet that matches a hub only by a wide prefix is therefore never authenticated.

## What remains

- A viewer that gets one stream from the hub does not try the senders of the others, because the hub may be shedding them for the focus. If the hub's own uplink is the limit, those streams take turns although direct copies might fit.
- A member that is no peer of the sender misses the packets before its subscription, and gets no commands.
