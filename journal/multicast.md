# Multicast

[Two trees](group-tree.md) have replaced this design.

## Problem

Eight Opus channels copied to 52 listeners take over 20 Mbit/s of a 50 Mbit/s mesh. The target is 99.5% on time at 10%
loss in under 3 Mbit/s, with no packet delivered twice, and with members that are not on the mesh.

Unless a section gives numbers for an alternative, it was rejected by arithmetic. Figures are from the simulator, on one seed.

## Repair

With 52 listeners at 10% loss, 99.6% of packets are lost by someone. Resending on request would repeat nearly every
packet anyway, a round trip later, and add about five requests for each.

So each frame repeats the recent packets. That adds bytes but no frames while someone talks. The number of copies aims at
0.03% residual loss. It comes from the loss that the unicast paths on the same link already measure, one member sampled for
each packet, so listeners send no reports.

| Scenario | On time | Worst listener | Mesh |
| --- | --- | --- | --- |
| `multicast-voice`, simulated | 0.99969 | 0.9971 | 2,196 kbit/s |
| `multicast-voice`, namespaces | 0.99977 | | 2,219 kbit/s |
| `multicast-mixed`, simulated voice | 0.99929 | 0.9979 | 340 kbit/s |

Of the 2,196 kbit/s, 825 are the idle probes of the unicast paths, 282 the packets, 793 their copies and 255 headers. Whole
IP packets are sent. Header compression would save about a third of the packets and copies, and the target does not need it.

That table was measured with an aim of 0.1%, which three copies only just meet at 10% loss. A test of 300 packets then failed by
chance on 4 of 300 seeds, and fails on 2 with 0.03%. Over three seeds, `multicast-voice` went from 0.047% to 0.009% missed, and from
2,140 to 2,262 kbit/s.

## Who needs unicast

| Option | Why not |
| --- | --- |
| Each listener reports to each sender periodically | 2,756 reports a period when all 53 send positions |
| Trust the unicast path's liveness | An idle path takes seconds to be declared dead, and says nothing of a radio that drops broadcasts |
| Beacons only while sending | Each talk spurt would start with 52 unicast copies of every packet |

Each sender broadcasts a beacon when it has nothing else to send, and a listener writes only when it starts or stops
hearing them. The sender keeps each group's members in one set for each link, so a packet costs one step for each link plus
the unicast copies.

## Duplicates across a restart

The plan was to send the key with its frame counter, so that a restarted member refuses replayed frames. That is not enough:
a new frame repeats old packets, and a position lives for 500 ms, which is longer than a restart. The grant therefore also
carries the sender's time, and older packets are ignored.

## Bounding the unicast copies

On a 50 Mbit/s mesh at 10% loss that drops broadcasts, eight voice channels left 5% of commands on time, and one multicast
video of 4 Mbit/s to 51 members left 80%. Each member's controller has a floor and sees only its own copy.

The copies of a class now share one rate, which decides how many members get a packet. Policing packets instead would give every
member an unusable stream.

| Controller | Commands beside voice | Commands beside video |
| --- | --- | --- |
| None | 0.047 | 0.798 |
| +7% each 100 ms, × 0.8 above 12 ms of queue | 0.828 | 0.831 |
| +4%, × 0.7, no growth for 1.2 s after any queue, slower near the last congested rate; `best` in place of `duplicate` above 8 copies | 0.964 | 0.996 |
| +2% each 60 ms, × 0.6 above 8 ms | 1.000 | 1.000 |
| The same, with speech charged at 50 Hz from its first packet and 300 bytes for each copy | 0.979, 0.984 | 1.000 |
| +1%, and a tenth of that after any queue of 0.5 ms (40 s, three seeds) | 0.993 to 0.995 | |
| No growth after a queue of 1 ms (three seeds) | 0.994 to 1.000 | 1.000 |
| No growth after a queue of 0.6 ms (chosen; four seeds) | 1.000 | |

The first guess failed because a shared medium shows no queue until it is full, and the members' own controllers ramp up after
the limit does, so the limit had grown far past the capacity before the load arrived. The fourth row is misleading: the medium overflowed in the first second, which the ratios leave out.
The fifth row removed that burst and showed the real overshoot. Slower growth still left a gap of 200 to 280 ms on reaching the capacity, so growth must stop before it.
The price is that a path with more jitter than that stays near the initial 2 Mbit/s. 41 to 52% of that voice arrives, against 54% without a limit. Its 416 copies cannot fit: each costs about 200 kbit/s with
acknowledgements and repairs. Video reaches a few members. Broadcasting video with parity would reach all of them, and is not built.

## Bounding the broadcasts

Once `broadcast` became a default, the fixed cap of 1 Mbit/s before copies was no protection: Wi-Fi broadcasts at 1 or 6 Mbit/s. Idle
paths give too few samples of the queue, so after each 3,000 bytes one packet also goes by unicast to one member, and that path's delay drives
the same controller. Frames say when the sender is limited, because members otherwise answer the gaps by asking for unicast.

| Load, starting at 4 s | Commands, fixed cap | Commands, controlled |
| --- | --- | --- |
| 8 voice channels, broadcasts at 1 Mbit/s | 0.118, never recovers | 0.853; all after the first 2 s |
| 8 floods of 800 kbit/s, broadcasts at 6 Mbit/s | 0.113 | 0.730 |
| 1 such flood from the commands' sender, broadcasts at 2 Mbit/s | 0.806 | 0.957 |

The last column was measured with a probe after each 2,000 bytes; the probes then added about 0.6 Mbit/s to `multicast-voice`. What remains is
mostly the onset: all senders start at 640 kbit/s before any has a sample.

The loss that sizes the copies is now the greater of the monitor's and that of other nodes' beacons, because radios retry unicast frames only.

## Directed frames and pacing

The two controllers above were replaced by one rule: grow by up to 30% a second below a target delay, and above it fall once for each
feedback delay, in proportion to the queue. Broadcasts are paced, where a policer with 500 ms of credit had let every sender start with a burst.
Probes are empty packets to one member after another.

On a mesh that drops broadcasts, each voice copy was a flow with acknowledgements, early resends and a relay search, so a queue raised the
load. Batching those flows was rejected by arithmetic: a shorter window makes each resend earlier. The group frame now goes to each member's address.

| Load, starting at 3 s of 15, on a 50 Mbit/s queue with 10% loss (one seed each) | Before | After |
| --- | --- | --- |
| Commands beside 8 voice floods, broadcasts at 6 Mbit/s | 0.700 | 1.000 |
| Commands beside 8 position floods, the same | 0.560 | 1.000 |
| Commands beside 8 voice channels, broadcasts at 1 Mbit/s | 0.897 | 0.93 |
| Commands beside 8 position floods, no broadcasts | 0.932 | 0.91 to 0.94 |
| 8 voice channels to 52 members, no broadcasts | 0.365 | 0.930 |
| 3 voice channels to 20 members on Wi-Fi, no broadcasts | 0.650 | 1.000 |

Wrong guesses: growth of 150% a second with a decrease at every sample oscillated, and left 92% of commands. Growth of 50% left 98.5%, and a 20 ms
target 99.4%. Strict priority for voice within a limited rate, with decreases for senders that were nearly idle, left 86% of positions.
Judging group frames by the path's reference delay delivered 79,405 packets late in one overload, so only their causal age counts.

Under the previous rate control, four of twelve `all-peers` incidents without broadcasts still collapse (seeds 7, 16, 27 and 35). All are Wi-Fi alone. In the one that was traced,
the post's own queue grows while the other senders see little. Omitting relay searches over a congested link did not end that.

## Voice ahead of video

Video keeps a queue of 15 to 35 ms on a loaded mesh. The 12 ms target therefore made group voice yield to it: one talker on a 20 Mbit/s
mesh reached 4% of its listeners. Up to the rate of one channel the target is now 30 ms. The table has 30 `all-peers` incidents, and five seeds
of eight channels that start together on broadcasts of 1 Mbit/s, which cannot carry them.

| Target and growth up to one channel | Voice in `all-peers` | Commands at 1 Mbit/s |
| --- | --- | --- |
| 12 ms, 30% a second | 0.891 | 0.942 |
| 40 ms, 100% | 0.960 | 0.834 |
| 25 ms, 100% | 0.956 | 0.879 |
| 30 ms, 30% | 0.924 | 0.957 |
| 30 ms, 100% up to 0.9 of the last congested rate | 0.938 | 0.934 |
| The same, only while the queue drains every 300 ms (chosen) | 0.934 | 0.957 |

The rows with more voice cost commands. Without the last condition, eight directed channels to 52 members held the queue at 30 ms, and left 0.980 of
commands instead of 0.9998. Two of the remaining incidents ask for more turns than their Wi-Fi has, and in two a drone's
video overloads the mesh.

A position flood without broadcasts left 29% of commands, because the first member's copy was never limited. Limiting it too leaves 95%.
Nearly all of the misses are in the first second, when eight senders each fan out a burst before they have a rate.

Copies of multicast video grew between keyframes, when the queue was empty, until each keyframe queued for 45 ms and 2.1% of commands missed.
Pausing growth for 2 s after a 15 ms queue leaves 0.2%, and costs 40% of the delivered video.

## Collapse without broadcasts

Two of 20 further `all-peers` incidents (1000018 and 1000020) lost every command. Both have over 30 nodes on Wi-Fi that drops broadcasts, where everyone's
position alone takes about 2,000 of 4,000 turns a second. Three things multiplied the load, and each was reduced:

| Change | Frames a second in 1000018 |
| --- | --- |
| None | 11,000 |
| A route stops while its first link is congested and the peer still acknowledges direct frames. Above a 50 ms queue, sparse copies are shed too. | 9,100 |
| Positions and copies are not resent early on a congested link | 5,700 |

That is still above the medium's capacity: 2% and 53% of commands arrive. The copies need one rate for the medium, which only an allocator has.

## Restarts and starved subscriptions

A member held a packet for a gap, the sender restarted, and the new process's stream overtook the held packet. Streams have no order, and
their ids are random. Each flow now remembers its stream, and accepts another only for a packet that entered after that stream's first
delivery. The ingress time is a lower bound, so this needs no trust in clocks and no list of retired streams.

A member that left the mesh while its own voice overloaded its uplink got no group voice for 7 s. Its request for unicast was a position, and
waited behind the voice. Requests now alternate between the two classes. The audit's missed group voice fell from 763 of 18,180 to 1 of 17,574.

## Gateways

A vehicle on LTE alone sent one copy for each member, 12.5 Mbit/s of LTE in `multicast-fleet`, and one on a satellite reached only the post.

| Design | Result |
| --- | --- |
| Every node elects one hub | Not built. On a flat mesh the choice is noise, and each change goes to every peer. |
| A list of destinations in each packet | Not built. 208 bytes on an 88-byte packet. |
| The gateway repeats, and the member judges the age on its own session with the origin | LTE worked. The satellite did not: idle peers open no relayed route over a metered link, so there was no session. |
| The gateway lists its clients, and passes the first hop's bounds on its own clock | Chosen. All 416 pairs, 0.9999 of voice on time, and 2.3 Mbit/s of LTE in both directions. |

The targets are agreed ahead of the traffic, in the grant and the subscription, and the origin sends its own copies until the gateway has
confirmed each one. Two wrong guesses: that an incarnation names a process (it differs for each peer, so the origin is named by its tag, and stream
numbers start at random), and that each hop could keep its own deadline (two fast hops would then deliver at twice the deadline).

A group packet keeps its IP and UDP headers and a stream header, about 35 bytes that a unicast flow omits. So the uplink carries one copy, but a larger one.
*(Replaced: the stream header and a UDP template now travel once, in the description of the flow.)*

## Keys and beacons

With one key for each sender, a member of any group could read all. There is now one for each group, sent as a 16-byte seed so that 100 fit a message.
The lab gives each sender its own group, so 53 nodes exchanged 2,756 grants of 1 kB at a start, repeated every 700 ms. That collapsed the mesh at 175,000
packets a second. Subscriptions and grants now share 20 kB/s for each node, back off, and omit acknowledged groups. With 61 groups the exchange takes up to 10 s.

Idle beacons were two a second from each node, and are now ten a second from all together. A member that hears no broadcast of any node for 3 s
treats all senders as lost, so leaving the mesh is noticed as quickly as before.

## The LAN

Linux forwards multicast only above a TTL of 1, which is what TAK sends. Rewriting the TTL would need a firewall rule and
a multicast routing daemon. A packet socket with a four-instruction filter needs neither, and supplies the timestamp that
the deadline starts from.

## Gaps after a link failure

An audit of 15 daemons found 70 gaps of 1 to 10 s in group voice. The table has the longest gap on three simulated seeds of nine nodes.

| Fault | Cause | Before | After |
| --- | --- | --- | --- |
| A member or the talker keeps only LTE | The request for unicast left after 600 ms, on the idle mesh path that still counted as alive, and was repeated 700 ms later. It now leaves after 300 ms, on every live path, and the talker pings its own paths. | 1.5 s | 0.8 s |
| The talker's uplink gains 315 ms | Members took the talker for fast by its old minimum round trip, and discarded the gateway's repeats. They now use its inbound references. | 6.6 s | 1.8 s |
| A member restarts while the talker has only a satellite | The member's loaded path from the gateway was never confirmed, so the deadline was never extended. A slow first hop now suffices. | 14 s | 2.3 s |

Among two or three unicast members, one member's queue was the median, and the limit on copies could exclude another. Voice to at most eight members now has a minimum rate.

After a restart of the post, commands to a vehicle with a 590 ms uplink stopped for 7 to 13 s. Other peers' late load marked every frame as
backlogged, so the new path was never confirmed. A requested pause on such a path now pauses that load too, which leaves about 3 s.

Wrong guesses: a longer pause of the one path changed nothing, and a beacon interval of 50 ms is encoded as 0.
A gap of about 2 s remains between two vehicles on a satellite, where the request and the first copy take 600 ms each.
The audit then found 34 gaps. Most follow the death of a gateway, a foreign queue on the uplink, or the loss of all links but the satellite.

## The talker detects failures

Every remaining gap waited for a message of the member, or for a path to count as dead. A matrix of about 140 simulated faults on the audit's links
reproduced them, once the lab had `max_blackout_ms`. Each row is a scenario's worst run of four seeds, before and after all changes.

| Scenario | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| `multicast-satellite-failover` | The request for unicast took 600 ms, and only then did the talker test LTE. | An overdue probe is repeated every 35 ms, and a listener whose path has failed gets unicast. A talker that hears nobody pings all paths. | 2.68 s | 0.74 s (12 seeds) |
| `multicast-overloaded-member` | The request waited behind the member's overload. | The same | 2.44 s | 0.44 s |
| `multicast-gateway-death` | A suspect gateway counted for 1 s. | Direct copies after 150 ms of silence | 1.14 s | 0.38 s |
| `multicast-one-way-talker` | Acknowledgements that returned by satellite looked like a 300 ms queue, so directed frames shed all members but one. | Such probes are not overdue. | 5.30 s | 0.28 s |
| `multicast-delay-step` | Members' idle paths kept the old reference, so they discarded slow repeats. | The talker pings the targets, and one late direct frame confirms the rise that the gateway reports. | 1.42 s | 0.92 s |
| `multicast-client-failover` | The same after an outage of the second hop. | The gateway returns the target to the talker for 1 s. | 0.96 s | 0.52 s |

Wrong guess: pings alone would confirm the delay step. They left 1.4 s, because the late frames to the gateway mark every other peer's frames as backlogged.
A link cut together with a delay step of 300 ms or more still costs 1.0 to 1.2 s: about 0.3 s to detect, a round trip of probes that count as a backlog, and 0.45 s to confirm.

## Copies of video

Multicast video to 51 members cost 1.2% of commands, in a burst of 130 to 160 ms every 11 s.

| Change | Commands |
| --- | --- |
| The peak demand is held for 2.5 to 5 s, and the rate does not grow while a member waits for a keyframe | 1.000 for 20 s on eight seeds, but the burst came at 20.8 s |
| Copies keep the link's common pacing on, once peers have shared its queue | 1.000 for 60 s on eight seeds |

The period was the clue: a link paces its peers together for 10 s after a shared queue. After that, each copy's keyframe left at the whole link's rate.
The first version divided the total demand by the current member count, which shed voice whenever that count dipped.

## The last 3% of the uplink

A group packet's own sequence number took two bytes. The flow's description now has the first one, and a packet omits its number while it
follows the flow's sequence. 200 packets take 128,641 bytes, against 128,623 by unicast. After a packet that the flow did not carry, numbers are sent again.
