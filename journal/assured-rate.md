# The assured rate

## The problem

In 17 of the first 100 draws of `spare-capacity`, an upload got under a tenth of its share of the spare capacity ([LOSS38](bugs/bulk-starves-beside-video.md)). Nearly all
had commands, several senders and a rise of the jitter. One sample above the measured jitter lowers the elastic rate, so a jitter that is measured as 12 ms and
is 26 ms lowers it in every round trip. The same samples pulled the bandwidth estimate from 7.8 to 0.3 Mbit/s. Each earlier fix had measured the jitter better, and left such a tail.

## Options

"Draws" counts those 17 and one more that were still under the bound. The other columns are the share of commands missed, on 3 seeds. "Disjoint" has eight pairs on one
mesh that are not each other's peers, so that no report can count them.

| Design | Draws | Disjoint | With 8 ms of jitter | `mesh-many-uploads` | `relay-thin-uploads` |
| --- | --- | --- | --- | --- | --- |
| Before | 18 | 0.006% | 1.6% | 0.004% | 0.6% |
| A starved sender counts only the lowest delay of 150 ms | 4 | 23% | | 1.9% | 32% |
| The same below a share that the receiver's count of senders divides | 12 | 19% | | 0 | 0.2% |
| A floor under the rate, which ends at that lowest delay | 8 | 1.3% | 36% | 0.009% | 2.5% |
| A floor that yields to the mean delay, and is at most 5% of a mesh (chosen) | 4 | 0.06% | 1.9% | | 0.7 to 1.5% |

The last row's cells come from successive builds of that design. A filter on the delay lets the ordinary controller grow, whose overshoots add up. A floor bounds the harm by its sum.
The lowest delay was the wrong guard: a medium at 95% load still empties now and then.

What the floor needed, each found on draws that still failed:

- **Its own timer.** The elastic rate counts every class, so bursts of video used a floor that was only added to that rate.
- **A lower bound on the bandwidth.** A load that makes no lasting queue is below the bandwidth. Without that, two draws fell from 1.09 and 0.67 of the bound to 0.35 and 0.08.
- **A turn beside video.** Frames of two small packets behind a backlog are always in their final round, take 1.3 to 1.75 parity shards for each source shard, and so keep the backlog. Bulk never
  got a turn. On a shared path the floor now goes first (0.11 → 1.67 of the bound). On a private one it does so only for messages that would expire.
- **No floor under a policer,** whose drops make no delay. With one, `air-policer` decoded 2% of its frames.
- **No parity in advance beside a starved upload.** That also took `air-policer` from 95.7 to 97.9% of frames, and its bulk from 3.3 to 3.9 Mbit/s (3 seeds).

A starved sender asks for the reports, so other scenarios send no more bytes than before.

## A wandering delay on a mesh

With [load reports](load-reports.md) on direct paths, a lone upload beside a wander of 4 ms gets 11.6 of 15 Mbit/s instead of 0.9 (4 seeds). Three faults showed on the way:

- The sender compared the reported load of 2 s with its own of 0.5 s, so each dip made it look like one of several senders. Both now have one time constant.
- Requests found no room in full frames. One request now lasts 30 s.
- The ambient delay was taken off the frames' transfer time too, and the bandwidth estimate reached 70 Mbit/s on a mesh of 20. The lower bounds now count it.

Ignoring 3 ms still cost the disjoint pairs 1.1% of their commands. A burst of other senders above 12 ms now suspends that for 5 s, which left 0.06%.

## Leases

A receiver of one stream measures a quarter of the mesh, and reserves one stream's rate of that. Its lease then left uploads nothing, and grew only above 70% load. It now also grows while it starves them.

| `allocator-faults`, 16 seeds | Frames | The other stream's | Bulk, Mbit/s | Failed |
| --- | --- | --- | --- | --- |
| Before | 93.8% | 96.7% | 2.27 | 1 |
| Routes wait for the lease | 95.7% | 98.5% | 2.39 | 1 |
| And the lease grows slowly (chosen) | 96.2% | 98.9% | 2.47 | 0 |
| It grows as for a waiting stream | 93.4% | 97.3% | 3.25 | 2 |

## Jitter that outlasts the rate

With the floor above, 8 of 200 fresh draws still failed, and two earlier ones got nothing. Both had a relayed route with commands, which trains cannot measure. Their mean delay stayed
18 ms above a measured jitter of 0.4 ms, so the floor yielded for good. A guard that can do that has the fault of the controller that it guards.

`ResidualJitter` measures the delay while the floor is withdrawn and the reported load is light. It takes the highest delay of 1.5 s, but at most twice the mean and six times the mean step between
samples. The last bound keeps senders from raising each other's standing queue without limit. The floor then ignores two thirds of that value. On a route, the bandwidth estimator gets all of it, and so does the
ordinary controller unless the route carries commands.

The test was an upload that fills its store on a route of 2 Mbit/s with commands and video, after which the jitter of each hop rises from 0 to 18 ms. That leaves commands 12 ms of slack.
The lifetime was 60 s, on 2 to 4 seeds:

| Design | Expired | Bulk, Mbit/s | Frames | Commands missed |
| --- | --- | --- | --- | --- |
| The floor alone | 184 | 0.20 | 40% | 0.4% |
| It learns its idle mean, and is 70% of the peak bandwidth for messages that would expire | 26 | 0.63 | 69% | 6.5% |
| It grows slowly for such messages, with no limit but the mean delay | 130 | 0.31 | 81% | 0.6% |
| The residual jitter, for the floor and the ordinary controller | 0 | 0.66 | 87% | 2.7% |
| The residual jitter for the floor alone, at 60% | 111 | 0.34 | 95% | 0.8% |

No design kept both the commands and half of the earlier rate, which a backlog of half the lifetime needs. So the store now admits only a sixteenth of the lifetime wherever the rate may fall to the floor: beside
commands and on routes, as it already did beside other senders. The last row's design then suffices, and commands keep their priority.

Wrong guesses:

- *The peak bandwidth bounds the floor.* Under unmeasured jitter it read 16 Mbit/s on a route of 2, partly because a floor of 70% raised it through its own lower bound.
- *The idle mean can be learned while the floor is withdrawn.* The floor returned as soon as the learned value sufficed, so the limit ended exactly at the mean, and left no room to grow.
- *Every backlog can use the rule of contended ones, which are urgent from half of the time to their first expiry.* An upload that keeps its store full is then always urgent. Alone on a path, a backlog is urgent
  only once it needs all of that time. Before, it never was, so video that filled a private link could let it expire.

The floor had a fault of its own. To keep its frames from leaving a debt, the pacer did not charge a frame while the debt exceeded a round trip. That also made the second frame of every slow pair free.
A burst that the floor starts now replaces the debt.

Nodes' summaries are elastic too, and starve on a narrowband mesh that voice overloads. Their requests and floors raised the missed commands of `overload-voice-on-thin-mesh` from 0.54 to 0.66% (12 seeds).
A link whose budget limits many nodes now sends no requests, which restored 0.54%.

Runs of 700 s at the default lifetime then lost no message on a route, against 20 to 170 before. But on two seeds they missed 11 to 15% of the commands. When the residual jitter expired after a minute, the estimator read 7 to 33 Mbit/s from
arrivals that the jitter brought together, and a fifth of that filled the route. The estimator now keeps the jitter, which alone changed nothing. The floor also counts no more than the bandwidth before the starvation,
or what the receiver has seen. That left 0.9% (2 seeds), beside 0.5% when the upload starved.

## State

On 100 fresh draws of `spare-capacity`, the slowest upload gets at least 0.75 of its bound, a tenth of its share of the spare capacity. Three are below the bound. The floor alone left 8 of 200 below it, four of them under a fifth.
In `relay-jitter-commands` it gets 234 kbit/s instead of 5, the frames rise from 46 to 92%, and 0.09% of the commands are missed instead of 0.42% (8 seeds).

The floor is not unconditional. There is none behind a policer, or on a shared path whose receiver sends no reports because it uploads to further nodes. On a mesh it yields to a standing queue, and there a draw with
seven senders and 28 ms of jitter still gives its slowest upload 55 kbit/s. Eight disjoint pairs on one mesh now miss 0.12% of their commands instead of 0.01%, with twice the bulk (3 seeds).

## A fall of a private link's rate

Running every fixed bug's case again showed a regression: after a link fell from 2,000 to 120 kbit/s, 8% of the commands beside an upload were missed, against 0.2% with ba2e32f.
That case had no gating test. The peak bandwidth still read 2,800 kbit/s, so an upload that filled the link counted as starved. Its assured rate rose to 230, and the
lower bound raised a correct estimate of 120 to 187. The bound claimed evidence from a rate that had never been sent.

| The bound is at most | Commands, 20 seeds | With 3 and 8 ms of jitter | Cost in `spare-capacity` |
| --- | --- | --- | --- |
| Before | 91.8% (10 seeds) | 87.4%, 84.0% | |
| 1.25 times the rate that was sent | 86.2% | | |
| 0 on a path with no jitter or ambient delay | 92.3% | | |
| The rate that was sent, on a path with no jitter | 92.2% | 87.4%, 84.0% | None in 100 draws |
| The rate that was sent | 99.6% | 99.6%, 99.9% | 0.7 points of frames in 160 draws; a fifth of the uploads in `mesh-bulk-starves-beside-commands` |
| The same on a private path only (chosen) | 99.6% | 99.6%, 99.8% | None in 160 draws |

The wrong guess was that a jitter-free link would look so. The queue that the bound caused was probably measured as jitter. The same fall on a shared medium
gives 98.6% of commands, and 98.8% with ba2e32f. The case is now the scenario `link-thin-after-fall`.
