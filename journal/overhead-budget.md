# One overhead budget for each link

## The problem

Each peer had its own timers: an initiation every 80 ms, ten pings at 70 ms on each new path, one every 1.2 s after that, one every
50 to 150 ms on a failed path, and a relay search 1.5 s after any failure. Nothing bounded the sum. With 45 to 53 mutual peers on a Wi-Fi
model they offered over 30,000 packets a second to a medium that carries 5,000 to 7,000, and no command arrived. The overload sustained
itself, because late answers failed paths, and failed paths were probed faster and searched for relays on the same medium.

## The design

`OverheadBudget` gives each purpose a queue and a rate of K / N turns a second, for N peers on the link. N such nodes then take K
together. The old timers remain as the earliest time for a probe, so a link with a few peers behaves as before. Separate rates were
chosen over one strict priority queue, in which commands for offline peers would starve everything else.

## Steps

All figures are from the simulator. They are single seeds unless a range is given, so small differences mean nothing. "Restart" is 53
mutual peers with commands, video and all-to-all positions at 0.1 Hz, of which 48 restart together. Counting pings, initiations and queries by
kind for each second found every cause below.

| Step | Result |
| --- | --- |
| Queues for idle peers; any offered packet makes a peer active | No gain: 0% of commands. The bulk channel greets each connection, so every peer was active. |
| Activity only from the programs' commands, voice, video or steady flows | 53 mutual peers with one command flow: 100% of commands, and 350 packets a second in all. Restart still collapsed (35%). |
| First contacts up to four times as fast on an empty medium | 250 peers: 7,000 packets a second, 98.1% of commands. A node has a sample only every 2 s there. |
| That speedup shrinks with N, to none at 250 | 250 peers: 3,300 packets a second, 100% of commands, longest gap 22 ms. |
| Relay queries and the probes of routes take turns from their first hop | Restart: 41 to 99% of commands. Before, each route had a budget of its own, and queries reached 16,000 a second. |
| Above a 12 ms queue, the failed paths of streams take turns too | Restart: no collapse in 12 runs, 99.3 to 99.9%. |
| Nominal queue delay of 6, 3 and 1.5 ms | Restart, three seeds: video 91 to 94%, 95 to 97% and 97 to 98%; sparse positions 99%, 98% and 95%. 2 ms was kept. |
| New paths take their ten first samples at once, on links with up to 24 peers or when the peer does so | `congestion-bulk`: commands from 88.5% back above 99.9%, and video from 31% back above 93%. |

The last step corrects a wrong guess, that samples can wait until a path has traffic. The jitter estimate comes from a path's first ten
samples, and the rate controllers tolerate a queue of that size. Paths among more than 24 mutual peers still have this weakness.

A multipoint radio's vehicles have one peer each, so N tells them nothing. They all hear the channel, and poll its load at random times:
`serial-multipoint-idle` fell from 15.0 to 0.9 kbit/s.

A ping after an inbound stream stops cut the longest gap of `nat-metered-rebinding`, which has a 5 s outage, from 16.2 to 5.4 s.

## Frames for each connection

When 48 of 53 mutual peers restart on Wi-Fi, their positions start about 270 connections a second, and each took 12 to 15 frames. Counting frames by
their records, and reading one pair's exchange, found each step. The means are of ten seeds, and each row includes those above it.

| Step | Worst pair's commands | Longest gap, ms | Video |
| --- | --- | --- | --- |
| Before (five seeds; one collapsed into relaying on the same mesh) | 0.984 | 419 | 0.862 |
| An acknowledgement shares the frame of a ping or of data in the same pass | 0.9976 | 118 | 0.906 |
| The bulk greeting does not make a peer active | 0.9970 | 133 | 0.913 |
| No bulk greeting between nodes without messages, above 24 peers | 0.9995 | 71 | 0.961 |
| Budgeted first samples for position streams, no relay search in a connection's first moments, and the rejected step below | 1.0000 | 40 | 0.990 |

Holding the greeting is safe because any network may delay it. Smaller fleets keep it, since it saves the first message a round trip.

Rejected: a longer ping interval while the peer's frames arrive. It saved about 280 frames a second in `fleet-smoke`, but a receiver then took an idle
fast path for failed, and accepted a position from the satellite.

The vehicles of `fleet-smoke` have few peers each, so N understated their medium. With the count that the post reports, the mesh's frames other than video and bulk data
fell from 4,130 to 3,600 a second, and the video of a Wi-Fi fleet rose from 0.853 to 0.894. The target is 3,000. Half of the rest are acknowledgements,
including those of video and bulk on other links.

## The first packet after a restart

Packets wait for a first handshake. If the peer restarted instead, the packet is sealed for the old session, and resending it could
deliver it twice. It is resent only if it followed a silence, the unknown-session answer came within the lowest round trip plus 20 ms,
and the handshake then finds a new incarnation. No daemon delivers a packet and restarts within 20 ms.

## Not solved

- A hub states its N in the answers to pings, and its idle spokes share 40 pings a second. Above 1,000 spokes the answers grow again, because a NAT needs a ping every 25 s.
- Idle peers still search for relays, within the budget, because the engine does not learn of bulk data for a peer without a connection.
- `wifi-all-peers` misses its multicast bounds on some seeds, because its 990 pairs have not all subscribed when the traffic starts. Charging
  10 turns for a connection instead of 18 raises positions to 0.991, but commands begin to miss.
