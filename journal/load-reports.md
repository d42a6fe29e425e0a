# Load reports

## The problem

[Private paths](private-paths.md) ignore delay that they did not cause. Meshes and relayed routes still yielded to it: an upload through a relay got 0.6 to 1.2 of 15 Mbit/s beside a
wander of 4 ms, and 0.04 of 3 Mbit/s after the jitter rose on a route with commands ([LOSS38](bugs/bulk-starves-beside-video.md)). The idea was that nodes tell each other their load, and
that nobody backs off for a delay that the sum cannot explain. That would replace the jitter trains, the random stops and the detectors of other traffic.

## What a report cannot tell

Eight disjoint pairs on one mesh without broadcasts are not each other's peers. Each receives the same reports as a lone pair, whatever the reports contain. So a report
cannot replace the guess there, and can only say when a bounded guess is worth making. The prototype therefore reports one number, the rate of everything that reaches the receiver on the link.
Airtime and backlog by class were not built: they would refine a sum that misses those senders anyway.

Without reports, letting every shared path ignore the typical delay after its drains showed the size of the risk (2 seeds):

| Ignored delay, at most | Lone upload on a mesh, Mbit/s | Three relayed uploads, Mbit/s | Disjoint pairs: commands missed | Their frames |
| --- | --- | --- | --- | --- |
| None | 0.8 | 0.04 | 0.004% | 95.5% |
| 3 ms | 13.2 | 0.09 | 0 | 94.3% |
| 5 ms | 13.1 | 0.41 | 0.05% | 91.1% |
| 15 ms | 13.1 | 2.1 | 8.3% | 46.3% |

Senders that drain at different times take each other's queue for the link's delay, up to the limit. So the limit is 3 ms where the path starts on a mesh, and 15 ms where it does not.
Video has a test of its own: on a medium that unreported senders fill, few frames find the queue empty, so it ignores contention only while over 60% of them do.

## Results

Four fresh seeds, with reports on routes and to the only loaded peer of a mesh. The cells give ba2e32f, then the prototype.

| Fault | On a mesh | Through a relay |
| --- | --- | --- |
| A wander of 4 ms: upload, Mbit/s | 0.7 → 13.2 | 1.2 → 12.6 |
| Stalls of 100 ms: frames | 100 → 100% (96 → 100% on two other seeds) | 70 → 100% |
| Spikes of 30 ms: frames; longest freeze | 69 → 87%; 5.7 → 0.8 s | 76 → 87%; 4.0 → 0.8 s |
| Eight disjoint pairs with uploads: commands missed; frames; bulk | 0.009 → 0.011%; 98.6 → 95.6%; 1.7 → 3.2 | |
| Eight disjoint pairs that overload the mesh with video: commands missed | 14.0 → 14.6% | |

Reports to every sender of a mesh changed little in `mesh-jitter-uploads`, `mesh-many-uploads` and `mesh-node-queues` (3 seeds), since a full medium is reported as full.

The first rule compared the load only with the route's peak bandwidth. One of three relayed uploads stayed at 13 kbit/s, because a starved sender underestimates that bandwidth. Elastic traffic
below 3% of the load now counts as light too, which gave the slowest upload 835 kbit/s instead of 15 (8 seeds), with no command missed.

## Decision

Routes have reports. Meshes do not yet: with them `pair-smoke-fades` failed on 5 of 12 seeds instead of 1, with 0.13% of its commands missed instead of 0.08% and 6% less bulk. That run also had
two faults that were fixed afterwards, a standing queue on LTE and drains on healthy paths, so the mesh version deserves a second measurement. It is the commit "Report the load of routes and lone mesh pairs",
which "Keep load reports to relayed routes" removes.

Direct paths have since got reports on request; see [the assured rate](assured-rate.md).

Nothing could be deleted. Meshes with several senders still need the trains and the random stops, and will until beacons reach nodes that are not peers.
