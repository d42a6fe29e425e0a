# Relayed paths

## Problem

A drone behind a ridge hears one vehicle, and two vehicles behind carrier NAT hear only the post. The promises must hold
across the relay: 99.9% of commands within 80 ms over two 20 ms hops that each lose 10%, and nothing late or twice.

All figures are from `kestrel-lab simulate` at seed 1 unless stated, and were taken while the congestion controller was
still being tuned.

## What a hop does

The first plan was to send each relayed frame as a packet of a service flow, on the hop's best link. It was dropped on
paper, for three reasons, and so has no numbers:

- A flow passes through the hop's rate controller. That grows only while it has a backlog, and the end-to-end controller
  slows down as soon as it sees that backlog as delay. Neither would ever speed up.
- Relayed bytes would be charged to the pacer that the relay's own commands use.
- "The best link" can differ between the directions, and can change at any time. The clock bound assumes that each
  direction takes a third of the round trip, which mesh one way and satellite the other breaks.

Instead a route names the path of every hop, and each receiver records the path back. A relay with two uplinks offers two
routes, and the ends bond them as they would two links. A hop is one record, sent once. It still asks for an
acknowledgement: the hop's queue estimate reads a run of unacknowledged frames as a queue, which would have misled the
relay's own commands.

The first version gave:

| Scenario | Commands on time, worst pair | Frames decodable |
| --- | --- | --- |
| `relay-one-hop` | 1.0 (0.9993 in namespaces) | 1.0 (1.0) |
| `relay-failover` | 1.0, longest gap 31 ms (33 ms) | 1.0 (1.0) |
| `relay-two-hops` | 0.9957 | 1.0 |
| `relay-serial-only` | 1.0 (1.0) | 0.13 (0.13) |
| `nat-both-ends` | 0.946 | |

The misses came with the queues of keyframes and bulk bursts, which a route meets once on each hop. On `nat-both-ends`
the transit takes 46 ms and the clock bound adds 16, so a 19 ms queue is too much. With the tuned controller and no change
to relaying, the last three rows became 0.9986, 0.42 and 1.0.

Failover costs no command because commands already use every fast path, and the standby is one.

## Finding routes

Route announcements grow with the square of the fleet, so a node asks only when its direct paths are inadequate.
`fleet-serial-only` gave the same figures with and without relaying.

`relay-fleet` has 456 idle pairs that cannot hear each other, and showed that "on demand" was not enough. Each held a route
and probed it every 1.2 s over three hops.

| Idle routes | Mesh load |
| --- | --- |
| Probed like direct paths | 19.4 Mbit/s, with the scenario's 12 command streams |
| Probed every 25 s, and a standby only for commands, voice and video | 14.1 Mbit/s with the commands; without them 1.8 at the quietest and 9.4 when the probes fell due |
| Probed every 4 minutes | 1.0 to 1.3 Mbit/s without the commands, once settled |

With probes every 4 minutes, a dead vehicle stayed "connected" for as long. A dormant route is now also probed once when the direct paths
fail, and each node checks one peer that only such a route reaches every 10 s, so the cost does not grow with the idle pairs. One such peer is
shown as lost within 15 s. Over 200 s of `relay-fleet` (one seed) the load rose from 12.4 to 12.9 Mbit/s.

Holding no idle route would be cheaper still, but a one-off command would then expire during the search.

The same scenario has the post look for six drones at once among 40 vehicles. With 8 queries a round and 100 a second, the
gap was 640 to 1,470 ms (4 seeds). With 16 and 300, and routine searches charged five times as much, it was 450 to 620 ms
(8 seeds). 200 ms of that is the wait that keeps a fade from starting a search.

## Serial hops

A route with a serial hop is presented to the engine as a serial link. That gives it the short headers, the pacing and
the sliding-window code for nothing: `relay-serial-hop` delivered every command at 20 Hz.

The wrong guess was that strict priority would protect the relay's own commands. With twelve command streams relayed
over one radio, the relay's own fell to 0.9979, because a frame cannot be preempted. No relayed stream got anything
useful, and 192 commands arrived late: the 250 ms queue made the routes look slow, which stretched their deadline.

Three changes went in together, so their separate gains are unknown: a relayed command waits at most 25 ms, relayed frames
leave 1.5 times the relay's own rate free, and a radio is offered to one pair for each 48 kbit/s. `relay-radio-overload`
then gave 0.9993, 1.0 and 1.0 on three seeds, with nothing late. The relayed streams still get nothing while the relay's own
50 Hz commands fill the radio.

## Not tried

The 25 ms cap on a path's assumed one-way delay could apply to each hop. That would return about 5 ms to commands behind
two relays, and would let a relay that holds frames in one direction cause late delivery by as much more.

## Routes that nobody needed

`congestion-bulk` has one mesh on which everybody hears everybody, yet relays took 1.4 to 3.2 Mbit/s of it. I first suspected
noisy loss estimates. The trace showed false alarms of liveness instead: a path that carries only bulk is then probed every
150 ms, and the search started after 200. Only commands, voice and video now search that soon. On three seeds nothing was
relayed, and bulk rose from 8.9 to 10.0 Mbit/s.

## Detours

The audit found commands 610 ms old on a 300 ms satellite link, with gaps of over a second. When a drone's mesh fails, its neighbors still offer
routes at their mesh's cost. Those routes then work, but over the drone's own satellite link and back, and each has its own rate controller.
In `relay-detour`, six of them cost 7.5% of commands. Removing such a route does not end it, because the other end's frames add it again. So a route carries no data while
a direct path is 100 ms quicker, and no command is missed.

## Single runs with real daemons

From `kestrel-lab run scenarios/NAME.toml`, with real daemons on three x86-64 cores, one run each.

| Scenario | Result |
| --- | --- |
| `relay-one-hop`: two 20 ms hops at 10% loss | Every command on time, and every frame decodable |
| `relay-failover`: each of two relays is killed | No command missed; the longest gap is 30 ms |
| `relay-serial-only`: the relay of twelve video streams is left with its radio | Every command of its own on time |
| `multicast-voice`: eight channels, 53 nodes, 10% loss | 99.98% on time, in 2.2 Mbit/s |
| `link-blocked-only`: the only link's port pair is blocked, and a daemon is stopped for 1 s | The longest gap is 2.3 s |

Behind two relays and three 15 ms hops that also carry video (`relay-two-hops`, five simulated seeds), at least 99.93% of
commands are on time. Between two vehicles that also exchange bulk through the post (`nat-both-ends`, real daemons), 99.6 to
100% are in four runs. That route leaves under 10 ms for queues, so it does not always keep the promise.

## Routes that share a slow link

After the post restarted, six routes to a vehicle on a satellite all ended on that satellite link. None had been measured, so each counted as a failed fast path, and got
probes with data at up to 200 kbit/s for each flow. The 2 Mbit/s link queued for 370 ms, and the direct path could not be confirmed. A route now stops while it is no quicker than a slow
direct path, and a failed one gets only pings while a slow path carries the packets. In `restart-satellite` the worst blackout of commands on four seeds fell from 2.6 to 0.2 s.

## The first route after a failure

| Change | Mean gap in `relay-fleet` | Worst pair's commands |
| --- | --- | --- |
| None | 464 ms | 0.982 |
| No wait of 200 ms when the last path has failed | 464 ms | 0.982 |
| The first round asks 48 neighbors instead of 16 | 273 ms | 0.989 |
| A new path that is little quicker than a confirmed one keeps the repair window (eight seeds) | 208 ms | 0.990 |

The first change alone gained nothing, because the two neighbors that hear a drone were often asked in the third round. Without the last, a better route stopped commands for 320 ms.
The bound without a standby route is about 150 ms: 70 to detect the failure, 40 for the query, and 40 on the route. The engine also waits for the route's first acknowledgement.

A peer counted as "still heard" on a congested link for 1.5 s, in which nobody searched. With commands, voice or video that is now 300 ms plus twice the queue.
