# Judging a campaign of 1,000 nodes

## Problem

The target grew from one fleet to 1,000 moving nodes on meshes of up to six hops, and the lab could not judge it. Its checker tried
every route through one or two relays, and left any other pair out of the ratios without saying so: a run in which a crew five
hops away got nothing had no failing ratio. Nodes did not move, one mesh had one transmitter, and each sender had a group of its own.

## Decisions

**Routes.** A graph of the hops that are up is built after each event, row by row as it is needed. Dijkstra's algorithm runs once for
each sender that lacks a fast direct link. Reachability takes one search for each set of mutually connected relays. A property test
compares both with Floyd-Warshall. `left_out_ratio` now shows what the ratios omit.

**Positions.** With one group for everyone there are a million pairs. A full checker for each would need a shortest-path search from
every node at every step, and by estimate 2 GB. Checking only a sample of pairs would hide a duplicate at any other. So a few senders get full checkers
(`sampled_senders`), and every other pair gets 36 bytes: its position's age and its highest sequence number. The cost is that an unsampled
packet is late only beyond `max_deadline_ms`.

An age pauses during a partition and continues afterwards. Restarting it at each reconnection would have let a pair at the edge of
the range stay stale for ever without a failure.

**Spatial reuse.** Two senders transmit together unless some node hears both. That has no collisions and no hidden terminals, so it is kinder than a real mesh.
A sender between two busy ones would starve if the grants were greedy, so no request passes the oldest one that it conflicts with.
A chain of eight busy senders gives each at least 24% of the time.

**Range** is a disk, so a hop breaks with no rise of its loss beforehand. That is the hardest case for a router, and the one that the target names.

**Membership.** `join` and `revoke` say what happens, not how. The daemons know only configured peers, so the lab edits and
reloads every peer, and `membership.max_edit_count` reports that as the failure that it is. With certificates only `Membership` and the node's
configuration change; the scenarios and their bounds stay.

**A lost post.** Messages for a destroyed node are neither delivered nor lost, since their sender still has them. They count as `stranded_count`,
which the campaign bounds at 0, because the target wants them at the other post.

Two older metrics would have failed a perfect daemon here. `max_blackout_ms` counted a talker's silence between two missed packets, and no longer does.
`max_freeze_ms` counts a viewer's own restart, so the campaign bounds the new `max_connected_freeze_ms`.

## Checks of the lab

On 44 existing scenarios and drawn incidents, among them every one with relays or NAT, each earlier metric, incident and series was
identical before and after. `tests/lab/campaign_test.cpp` plants a violation for each new check.

A testbed without daemons that delivers every packet at once meets every bound of a campaign but two, as it should: it ignores the revocation, and the edits are the lab's.
Its cost for 95 simulated seconds, on one core of a busy machine:

| Nodes | Deliveries | CPU, s | Memory, MiB |
| --- | --- | --- | --- |
| 125 | 1.9 million | 2.7 | 21 |
| 250 | 5.0 million | 7.0 | 38 |
| 500 | 15 million | 18 | 85 |
| 1,000 | 48 million | 49 | 184 |

Memory is linear in the nodes, and time grows with their power of 1.4. It is the same when nothing is delivered, and was not profiled. It is about 1% of a run with engines.

## The engine that the lab was built to judge

The engine of ba2e32f, one simulated run each. The run of `campaign.toml` covers only its first 20 s, before the post is lost; it took 15 minutes of CPU and about 9 GB.

| Metric | Target | `campaign` seed 11, 66 nodes | Seed 13, 108 nodes | `campaign.toml` |
| --- | --- | --- | --- | --- |
| Commands on time, pooled | | 94.8% | 62.0% | 60.6% |
| The same, worst pair | 99.9% | 81.9% | 13.1% | 0 |
| Late commands | 0 | 2 | 1,317 | 1,021 |
| Voice on time | 99% | 41.8% | 23.9% | 6.0% |
| Worst listener | 97% | 0 | 0 | 0 |
| Oldest position in a division | 15 s | never arrives | never arrives | never arrives |
| Frames decodable, pooled | 85% for each | 72.2% | 10.9% | 17.1% |
| Logs, kbit/s, and the bound | | 103 of 539 | 211 of 872 | 1,376 of 7,221 |
| Messages that the drain did not deliver | 0 | 62 | 298 | 1,241 |
| Join, ms | 5,000 | 287 | 303 | 267 |
| Configurations edited | 1 | 65 | 106 | 998 |

The meshes are full even at 66 nodes, with 4,200 to 4,900 packets a second, of which source data is about a tenth of the bytes. The undelivered messages
count as `lost_count`, since the drain ends after 20 s without progress. [They were still stored](role-uploads.md#in-a-campaign), at senders that had never searched for a route.
