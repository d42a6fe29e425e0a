# Which video to shed

All figures are from the simulator. "Twelve streams" offers 12 x 4 Mbit/s to one mesh at 30% loss, which has room for
six, so 0.50 of the frames is the most that whole groups of pictures allow.

## Whole groups against partial ones

Sending the first part of every group is fair by construction and can be controlled continuously. But each part pays for
a keyframe worth five frames: at half the bytes, 13 of 30 frames arrive, or 0.43, against 0.50 (arithmetic). And every
stream's burst would start with its keyframe, so clustered keyframes overload the link. The first attempts below cut
nearly every group short and so measured this option: 0.07 to 0.12. Whole groups it is, cut only in an emergency.

## Who decides

| attempt | decodable | worst stream | what went wrong |
| --- | --- | --- | --- |
| 1. Refuse a group if the queue is over 14 ms | 0.10 | 0.06 | All stop together, the queue empties, and all start together. |
| 2. Also cut groups at random above 20 ms | 0.12 | 0.08 | A cut acts 250 ms late, and by then every stream has been cut. |
| 3. Start and stop only by chance, by the one-second queue | 0.19 | 0.07 | The queue is near 0 up to 85% load and catastrophic at 100%. It cannot tell five streams from two. |
| 4. Newcomers on trial withdraw first (endpoint admission control), 12 settings | 0.21 to 0.30 | 0.05 to 0.12 | Trials overlap, and each one's keyframe harms the others. It also cut six fitting streams from 0.95 to 0.93. |
| 5. **The receiver grants slots** | **0.48** | **0.36** | |

Rows 1 and 2 are from the full fleet without LTE, the others from the twelve streams alone.

The senders lack one fact, the load, and their common receiver has it. Each stream that depends on a contended link tells
its receiver its share of that link and the time to its next keyframe. The receiver fills 82 to 86% of the link. It swaps
a well-served stream for a starved one when the first one's group ends just before the second one's begins, which avoids
the half second that a slot would otherwise stay empty.

This is not a coordinator: every node does it for its own inbound video, and senders work without it. A receiver that
hears less than half of a link's capacity says that it cannot judge, and its senders use attempt 3. That case, 200 small
streams between vehicles, reaches 0.27 behind a policer where about 0.37 is possible. Rotation is slow there, and a stream
can wait for over a minute. *(Replaced: [tuning by regression](congestion-control.md#tuning-by-regression) lowered the half to 30%.)*

## Pacing

**Wrong guess: send each frame as fast as the link allows.** Bursts of different nodes add up for a round trip before
anyone hears of it. At four times the mean rate, four streams and bulk made 70 to 80 ms of queue, and 12% of commands
missed. Video is now paced at 1.8 times its mean rate on an empty shared link, falling to 1.2 at 20 ms of queue, and at up
to 3.3 times where nobody else sends. Gentler was better in every sweep on a loaded link (twelve streams: 0.454 to 0.474).

When LTE fails for the whole fleet at once, twelve streams arrive on the mesh within one round trip. Limiting each to 20
frames more than it was already sending there raised voice from 0.983 to 0.999 in that scenario.

## The fleet without LTE

Means of 8 or 16 seeds of `fleet-no-lte`, where six whole streams would give 0.50. Each row adds to the one above.

| change | decodable | effect elsewhere |
| --- | --- | --- |
| Before | 0.42 | `fleet-smoke` 0.911 |
| A lower congestion price, and a final round that presumes loss 15 ms sooner when a second path exists | 0.42 | `fleet-smoke` 0.927 |
| *Rejected:* halve the bulk target everywhere | 0.445 | `congestion-bulk` fell from 9.7 to 7.6 Mbit/s |
| Instead, reports say when the receiver denies video, and only then does bulk overrate the queue | 0.44 | none |
| A budget of at most 86%, so that a seventh stream is not tried | 0.45 | none |
| Fewer swaps | 0.455 | none |

**Wrong guess: a seventh stream fits.** By arithmetic it needs 48.6 of 50 Mbit/s. With a budget of 97% the share fell to
0.38 in all seven settings tried, because keyframes then have no room. About 0.02 is lost in the five seconds after LTE
fails, while twelve streams are reduced to six.

## Many small streams

The load sweep found two faults that the large streams had hidden. Figures are for streams of 400 kbit/s at 20% loss.

| change | 25 pairs, decodable | 400 pairs, useful Mbit/s | 400 pairs, commands |
| --- | --- | --- | --- |
| Before | 0.68 | 11.1 | 0.954 |
| *Rejected:* pace a small stream twice as fast on a calm link | 1.0 | 10.6 | 0.913 |
| No proactive parity while a small stream has 15 ms of backlog | 0.998 | 11.0 | 0.972 |
| And a shed stream pings every 800 ms instead of 200 ms | 0.998 | 14.1 | 0.983 |

At 25 pairs the link had no queue at all. Proactive parity tripled blocks of one or two packets, which exceeded the stream's
own pacing. At 400 pairs, pings and their reports took 8.8 Mbit/s, and still take 6. Dropping the packet trains of shed
streams changed nothing.

## Tried and removed

- *A keyframe overtakes the last frames of the previous group.* It should trade 3 frames for 30, and measured 0.462
  against 0.476.
- *A price on a path that the stream nearly fills, to keep slack for a drop in capacity.* 0.901 against 0.909 in
  `fleet-smoke`: the slack comes out of the mesh, which needs it more.
- *Holding bulk back by the one-second queue.* It cost bulk 1 Mbit/s and gave video nothing, because video's own waste was
  what filled the link; see block-sizing.md.

## What remains

When LTE falls from 8 to 2 Mbit/s for six drones at once, the first report of it takes 105 ms. Repairing what is stuck by
then would need about 90 Mbit/s of the mesh for 150 ms (arithmetic), so most of the six lose the rest of their group.

Streams that arrive through relays are not arbitrated, because each route is its own link.

## A stream that never got its turn

In about one run of 30, one of twelve streams had under 10% of its frames. A swap needed a stream whose group ends just before the
waiting one's begins, and none did. A stream with under a third of another's service now goes first. Over 32 to 40 seeds of
`fleet-no-lte`, the worst stream's minimum rose from 0.08 to 0.14, and the mean fell from 0.458 to 0.452.

## A flapping link

Each silent cut can cost a group. A price of 100 ms on a path that failed more than once in about 10 s raised `link-flapping`
from 0.974 to 1.0 over 30 seeds; 50 ms gave 0.996.

## Estimates that video never tested

`pair-link-cuts` and `pair-lte-swing` lost their groups to an estimate of 1 to 5 Mbit/s on a faster link. Beside commands, the queue limit
is shorter than LTE's jitter, so no burst measured anything. Bulk's pairs also counted as tests, which suppressed the trains.

| Change | Gain, on 27 to 90 seeds |
| --- | --- |
| Trains of 30 ms and up to 24 frames, while commands have another path | Link cuts from 0.954 to 0.993 |
| A pair does not replace a train | Swing +3.1 points |
| A lower final failure probability at low loss, where one shard buys more | Swing +2.3 |
| Refine a jitter from 3 ms instead of 6 | Swing's bulk +0.19 Mbit/s |
| Fades that outlast an overload end the policer's ceiling (18 seeds) | Bulk of `pair-smoke-fades` from 25.1 to 29.1 Mbit/s, and at worst from 11.8 to 24.1 |
| *Rejected:* a ceiling that grows quickly until it is confirmed (18 seeds) | The same gain, but `air-policer` fell from 0.91 to 0.43 |
| *Rejected:* bulk fills only 80% of a path with video | Swing +2.3, and its bulk -0.8 Mbit/s |
| *No gain:* trying every group on a slow path, a later pause, repairs that avoid a silent path | |

Swinging LTE gives 0.52 of a possible 0.76. At the step from 20 to 8 Mbit/s, one round trip of bulk is already a queue of 150 ms, which costs a group.

## Small streams, satellites and restarts

A stream below 2 kB/s no longer stops for contention: its pings would replace it. On an unmeasured satellite, the first keyframe expired at the initial guess of
0.4 Mbit/s. Video now assumes 1.4 Mbit/s there, unless commands or voice share the path; beside those, a large first keyframe is still lost.

Behind foreign TCP, an elastic floor of 3% of the link raised bulk from 103 to 156 kbit/s, and its worst run from 5 to 58. Voice went from 0.997 to 0.990, within the noise.

After a restart of 48 mutual peers, real daemons sent four fleet announcements for each pair, which the simulator does not model. A reply now introduces its sender, so two suffice.
Charging nine turns for a connection instead of six changed nothing in the simulator. Searching for a relay only once the peer is silent raised commands there from 0.994 to 0.9999.

## Keyframes that cannot arrive

A 4 Mbit/s camera on a link of 1 to 3.5 Mbit/s sent the start of every keyframe, and no frame was decodable. A block was given up only once it needed three times the
current rate, and a refused group still sent its keyframe on an idle path. Now a keyframe that has hardly begun is dropped if it needs over 1.25 times the paths' recent peak rate.

| `video-slow-links`, 3 seeds | Source, kbit/s | All bytes, kbit/s |
| --- | --- | --- |
| Before | 477 | 1,000 |
| The rule on every measured path | 20 | 586 |
| The rule only on paths that were full within 10 s (chosen) | 57 | 622 |

The first version also refused the first keyframes of `timing-marginal-link`, whose new path was faster than its estimate. The remaining bytes are mostly trains of padding, which look for a higher rate.

## Policers and Wi-Fi

| Change | Scenario | Frames | Bulk, Mbit/s | Kept |
| --- | --- | --- | --- | --- |
| No fade repair on a policed path. Consecutive drops passed for a fade, and up to 309 parity shards for a keyframe of 62 kept the bucket empty. | `air-policer`, 30 seeds | 86.0 → 96.0% | +0.1 | Yes |
| A looser test of saturation below a round trip of 20 ms, with guards against separate carriers | `wifi-fleet`, 12 seeds | +1.9 ± 3.3 points | +0.2 | No |
| The same for peers in the link's subnet, which needs no guards, together with [private paths](private-paths.md) | `wifi-fleet`, 8 seeds | 74.9 → 82.0% | 4.7 → 5.2 | Yes |
| On top of that, grants carry each medium's utilization, and a stream leaves the fuller medium | The same | 82.0 → 90.9% | 5.2 → 2.5 | [Later](wifi-uploads.md#video) |
| A policer needs an excess loss of 5 points. At 2% of radio loss a false one took the stream's parity. | `timing-marginal-link`, 60 seeds | 94.8 → 95.0%, and 93 → over 98% on the seed that showed it | | Yes |

The utilization is the largest gain, but it halved the uploads, so it waited until they used less airtime.
