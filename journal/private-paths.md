# Private paths

## The problem

Rate control was tuned on links with a constant delay. Replayed recordings of Starlink, LTE, 5G and Wi-Fi showed what that cost at ba2e32f: uploads got
41% of the link on average and 1% at worst, TCP 38% and 0.4%, and a stream at a quarter of the link's rate froze for up to 26 s longer than an ideal sender's.

| Input | Cause |
| --- | --- |
| A delay that is usually 4 ms above its minimum | The elastic rate fell at a queue of 2 ms, and the reductions compounded toward 500 B/s. The offset was too small for a confirmed rise (10 ms) or a foreign queue (8 ms). |
| Spikes or short stalls under a light stream | Unexplained delay counted as contention because the sender was light. Video stopped above 3 ms, and waited as if it had link rate ÷ stream rate competitors. |
| Three slow links beside a fast one | Starved streams started a lease, and a refused stream counted as starved, so the lease sustained itself. |

One of 200 senders on a mesh and a lone sender on LTE see the same thing, and must do the opposite. Changing the rule on every path failed (3 seeds):

| Change | Wandering upload, Mbit/s | Cost |
| --- | --- | --- |
| None | 1.0 | `load-sweep` misses 0.43% of commands, `congestion-bulk` 0.01% |
| Thresholds × 4 | 13.6 | `congestion-bulk`: 1.1% of commands missed, video 44% |
| The base delay is the minimum of 0.5 s | 5.0 | `congestion-bulk`: 0.9%, video 56% |
| That, a queue budget, and unexplained delay ignored | 13.7 | `load-sweep` misses 68%; `congestion-bulk` 21%, 7 late |
| Video's back-off limited to 2 s | | `load-sweep` 1.35% |
| No jitter trains | | `relay-jitter-rise` bulk 2.0 → 0.03 Mbit/s |

## Which paths are private

The decision needs evidence about other peers, which only the two ends have. `QueueSharingDetector` runs for each direction of a link, and one bit of
the acknowledgement carries the receiver's result. Two first guesses were wrong:

- *A lone peer on a mesh is private.* Eight disjoint pairs on one mesh then missed 34% of commands instead of 0.006%. So a peer in the link's own subnet is on a shared medium.
- *The receiver's view suffices.* A post that sends to eight drones through its one uplink missed 1.0% of commands instead of 0.3%. So the sender tests its loaded paths too.

The subnet counts only on an interface that broadcasts, because a modem's prefix can cover a carrier's whole pool. An idle neighbor, such as a standby
post on the same LAN, does not make the post's other paths shared.

## Elastic traffic

The first prototype only raised the elastic target to half of the queue limit and ignored contention. It passed the 4 ms case, but any level shift above
12 ms still compounded, and it broke `link-jitter-rise-video` (8.2 → 5.8 Mbit/s), because bulk no longer counted as starved and the trains did not start.

`ElasticWindow` asks the link instead. A drain pauses for as long as if all of the excess delay were the sender's queue, so what the next frame meets cannot be that queue.
The rate falls only behind a queue above that ambient delay, which ends the compounding.

All tuning used eight generated links of 60 s: four with the `lte` rate model at 1.2 to 8 Mbit/s, two with the `starlink` one, and five with a delay model. Cells are the mean and
the worst share of the link. "Two links" has an upload beside video, with commands in the other direction.

| Design | Upload | TCP | Two links: upload | Its frames |
| --- | --- | --- | --- | --- |
| ba2e32f | | | 0.24, 0.02 | 0.94, 0.80 |
| A higher target | 0.58, 0.28 | 0.53, 0.24 | 0.52, 0.30 | 0.98, 0.94 |
| The window alone | 0.92, 0.85 | 0.89, 0.83 | 0.91, 0.84 | 0.96, 0.73 |
| The window, and the old reductions beside real-time traffic (chosen) | 0.92, 0.85 | 0.88, 0.82 | 0.83, 0.67 | 0.98, 0.95 |

The first window had four more rules. Removing each alone changed the upload's mean from 0.925 as follows, so all four went:

| Rule | Without it |
| --- | --- |
| Restore the rate when a drain finds a higher ambient delay | 0.924 |
| Add the mean change between samples to the budget | 0.926 |
| Recover quickly to a recent peak | 0.925 |
| Drain at once behind an unexpected queue | 0.934 |

The growth ramp gains little there (0.922 without it), and stays for long paths, on which the budget alone adds 6% in a round trip.

### Beside commands

Commands in the direction of the upload are a real trade-off. A link that is kept full queues them at every fall of its rate. Cells are means over the eight links; commands are
a share of what an idle link delivers.

| Design | Upload | Commands |
| --- | --- | --- |
| ba2e32f | 0.27 (worst 0.001) | 0.977 |
| The window alone | 0.76 | 0.883 |
| The same with half the budget and a faster fall | 0.63 | 0.934 |
| The old reductions toward the window's rate, less the newest ambient delay | 0.38 (worst 0.002) | 0.953 |
| The old rules unchanged, less the median of 11 drains and three times its distance from their minimum | 0.61 | 0.963 |
| The same with 9 drains, and twice that distance up to 5 ms (chosen) | 0.47 (worst 0.23) | 0.975 |

One drain is not enough evidence there. On LTE it may have met a fall of the rate, and on Starlink it is one draw of the noise. The median ignores the first, and the
spread covers the second. The one link that has both swings and spikes still loses commands (0.972 → 0.953), because the old sender was often starved there.

## Video

Each rule's own gain, in decodable frames (10 seeds):

| Rule | Input | Before | After |
| --- | --- | --- | --- |
| No stop or wait for contention | 100 ms stalls, 200 kbit/s | 67% | 100% |
| | 30 ms spikes | 51% | 82% |
| The usable rate follows a bandwidth that falls in 0.1 s and rises in 10 s | An adaptive encoder on swinging LTE | 40% | 61%, and 83% with the first rule |
| An unsteady busy rate ends a lease over separate queues | The fast link beside three slow ones | 69% | 96% |
| A stream above its own path's peak neither asks for grants nor obeys them | The same | 69% | 100% |

The last two are both needed: where the slow links swing, the first gives 96% and the second 69%. *Starvation should never start a lease on separate queues* was
a wrong guess: `air-shared-cell`, whose node queues overtake each other, fell from 96% to 32%.

## What the existing scenarios found

| Finding | Fix | Result |
| --- | --- | --- |
| The senders in one LTE cell overtake each other, so they counted as private. On one seed of `air-shared-cell` the uploads kept the cell full, no lease started, and 38% of the frames were decodable. | When most streams have starved for 1.5 s beside uploads, the receiver reports a shared queue for 5 s, and then not for 20 s. | 95.8% over 3 seeds, as before |
| Separate lossy links that starve together for a moment got a lease. | On separate queues, starvation must last 1.5 s before it starts one. | Four drones at 25% loss: 72 → 99.5% of frames (6 seeds) |
| Commands that also have a radio did not count as commands of the path, so LTE kept a queue in front of their copies. `pair-smoke-fades` missed 0.10% instead of 0.08%. | Any command on the path ends the standing queue. | |
| Drains cost a healthy link with commands 6% of its bulk (`lte-only-loaded`). | Where they only measure, they start after 1 s of starvation. | |

The tables above were measured before these four changes.

The flag was first set on private paths, as a byte of its own or as the low bit of the bitmap's size. Either changed the size of some acknowledgements on links that the change does not
concern, and so resampled their scenarios. Several of those fail on 10 to 50% of all seeds with or without it. The flag now marks the rare case, a shared queue that the sender cannot see.
`serial-failover` misses its bound on about one seed in six before and after this work (6 of 36 each), and its second seed did so while every such acknowledgement had the flag. Four changes
of constants left that seed failing. Sending the flag ten times a second saves its byte and happened to pass, which is no evidence of a gain.

## Confirmation

Ten recorded links, which no value was tuned on, simulated with three fresh seeds. Cells are the mean and the worst share of a bound computed from each trace; a freeze is in seconds beyond an ideal
sender's. No run had a late, duplicated or lost packet.

| Workload | ba2e32f | Now | Target |
| --- | --- | --- | --- |
| Upload | 0.41, 0.01 | 0.91, 0.53 | 0.80, 0.60 |
| TCP | 0.38, 0.004 | 0.84, 0.49 | 0.80, 0.60 |
| Fixed video: frames | 0.88, 0.23 | 0.97, 0.87 | 0.93, 0.80 |
| Its freeze | 3.0, 26.1 | 0.5, 2.8 | 1, 2 |
| Its commands | 0.994, 0.974 | 0.993, 0.967 | 0.99, 0.96 |
| Two links: upload beside video | 0.33, 0.03 | 0.81, 0.33 | 0.70, 0.50 |
| Its freeze | 1.5, 11.2 | 0.4, 1.8 | 1, 2 |
| Adaptive video: frames | 0.68, 0.10 | 0.90, 0.70 | 0.90, 0.75 |
| Its freeze | 7.1, 33.7 | 1.0, 3.9 | 1, 3 |
| Its commands | 0.995, 0.971 | 0.993, 0.955 | 0.99, 0.96 |

Commands are slightly lower where video now runs, and was frozen before. The older column has other seeds. Real daemons carried 13.8 of 15 Mbit/s beside the wander of 4 ms, in one run on a busy host.

## A rate that swings within a round trip

On a recorded LTE uplink whose rate changes threefold every 50 ms and often stalls, uploads got 0.54 of the capacity and TCP 0.49. No estimate can follow that, so only frames that already wait in the link can use its fast moments.
The window therefore measures how far the delivered rate deviates from its own, and extends its budget by that, up to 60 ms, while the path has no real-time traffic.

That alone lost 3 to 10% on the generated links. The cause was another rule: a delay of 60 ms paused all load, for the sake of other nodes' commands, which a private path does not have. Mbit/s, one seed:

| Design | The recorded link: upload | TCP | Generated LTE of 1.2 Mbit/s: upload | Generated Starlink: upload |
| --- | --- | --- | --- | --- |
| Before | 0.99 | 0.90 | 0.89 | 13.6 |
| No such pause | 1.08 | 0.94 | 0.96 | 13.6 |
| A budget of three rounds times the deviation, at most 40 ms, with the pause | 1.16 | 1.07 | 0.86 | 13.3 |
| The same without the pause or the limit | 1.41 | 1.22 | 1.00 | 10.9 |
| Four rounds times the deviation above 0.15, at most 60 ms (chosen) | 1.36 | 1.20 | 0.97 | 13.5 |

Drains and delay steps make a deviation of their own, which the offset removes. The recorded link was used in this tuning, so it no longer confirms anything. On all ten recordings, with a fresh seed, uploads now get 0.94 of the
bound on average and 0.78 at worst, and TCP 0.88 and 0.68. `wander-bursty-uplink`, which was written afterwards, went from 0.79 to 1.78 of 2.6 Mbit/s (3 seeds).

## Left

- A spike of 30 ms under commands still costs video its group of pictures (86% of frames with one spike in 5 s). The commands are discarded until the deadline rule has confirmed the rise,
  and it pauses video for about 400 ms to do so. Skipping the pause alone lost 19% of the commands. A drain could clear the video in one round trip, but `ElasticWindow` takes its rate from
  what was delivered, which for video alone is the stream's own rate, so such a drain never ended.
- Beside video on two such links, an upload gets about 0.4 of the spare capacity.
- The usable rate trades frames for bytes. On the generated links, a rise in 20 s instead of 10 s gave 0.92 of the ideal frames instead of 0.90, and 0.57 of the useful rate instead of 0.59.

## The recorded links on 31abe67

Two fresh seeds, with no safety violation in 100 runs. Uploads get 0.95 of their bound on average and 0.76 at worst, and TCP 0.88 and 0.66. Four of the thirteen rows miss their target:
the worst freeze beyond an ideal sender's is 3.0 s on one link, 2.4 s on two (target 2) and 4.0 s with an adaptive encoder (3), and the worst upload beside video gets 0.42 (0.5).
