# One queue model for each path

A path is one queue with a constant rate. Each acknowledgement bounds that rate, and a class sends while the predicted queue
is below its limit. Elastic traffic also has a rate that falls at the first queue. This replaced three controllers for each
path, `BottleneckLimiter`, `ForeignQueue` and the fleet-wide drain. It read 49.7 and 20.1 Mbit/s on links of 50 and 20.

The code is `BandwidthEstimator`, `CongestionController` and `ElasticPacer`. Figures are simulated means of two to ten tuning
seeds, and some are from builds that also differ in other changes. "The previous engine" is 1705c97.

## The model

| Option | Result |
| --- | --- |
| An upper bound from any delayed burst | Wrong: other senders' queue collapsed the estimate, and one stream of `congestion-bulk` got no frames. Only a continuous backlog bounds the rate. |
| Repairs pass the limit by 100 ms on every path | Commands on a 2.8 Mbit/s link fell to 0.70, against 0.96 with that only on allocated paths. |
| Only lower bounds raise the estimate | With 20 ms of jitter it stayed at 2.4 of 6 Mbit/s. It needs a probe. |
| No ceiling on video | 200 streams behind a shallow buffer offered 774 Mbit/s to a mesh of 50. Bounding the planned loss and backing off left 75. |
| A limit on a hub's small frames | No gain on Wi-Fi with all peers: commands 0.970 with it, 0.981 without. |

## Elastic traffic starved on a working link

The lab counted lost bulk messages in 10 of 600 drawn incidents. No data was lost: the lab gives up after 20 s without a
delivery, and in `lone-link` 34 the elastic rate had fallen to 7 kbit/s on an idle link of 562. Three faults formed a loop.

1. The delay of a pair of large frames is constant, so the delay estimator took it for a longer route.
2. Against that base delay a pair seemed to take no time, and the estimate rose to 18.8 Mbit/s.
3. The second frame of each pair then met a queue that the model had not predicted, and each one lowered the rate.

Now only frames that did not wait behind the sender's own can raise the base delay. The bytes of the frame that set the base
delay count in no lower bound, and a frame's wait behind its own burst is no sign of congestion. The count is 0 in 600 draws.

| Option | Result |
| --- | --- |
| Lost frames inflate the lower bound | A wrong guess. The emulated links lose frames after the queue. |
| Allow for the burst's wait at the sender's bandwidth | On a shared link that is the sender's share, so the allowance grew with the contention: a queue of 36 ms. It uses the link's rate. |
| An allowance of 1.8 frames, or 1.3 | Video of `congestion-bulk` 0.82 and 0.94, and bulk of `deadline-thin-link` 156 and 93 kbit/s. Video comes first. |
| Close a full elastic frame at once | The controller had not seen the open frame, so every burst was a frame longer than allowed for. Bulk of the `elastic` family from 2,035 to 2,646 kbit/s, against 2,739 with the previous engine. The allowance was not tuned again. |
| Probe the bandwidth for elastic traffic too | No gain. |
| Growth per round scaled with the round trip | Bulk of `link-pair` from 7,070 to 7,750 kbit/s, against 7,650 with the previous engine. |

## Thin links

`link-thin` had 79% of commands and 32 kbit/s of bulk. It now has 100% and 70.

| Change | Its gain |
| --- | --- |
| Close a frame after a small fragment. The fragments of a packet had added up to a full frame again. | Commands from 0.79 to 1.00. |
| Count copies of a command as costly below 480 kbit/s. Six copies had taken half of a lossless link. | With the next two, bulk from 15 to 82 kbit/s. |
| Bound the rate by the delays of large and small bursts. Every second burst is a single frame for this. | 75 without it. |
| Accept a backlog of 400 bytes as a measurement on a thin link. | 73 without it. |
| Fit the frame to the commands' slack, down to 96 bytes. | Commands after a fall from 2,000 to 120 kbit/s, from 0.998 to 0.9999. |
| Fill only 85% of a thin link beside commands. A link that is never idle takes a frame's wait into its base delay. | The same commands below 0.98 in 1 of 100 seeds, from 7 of 60. |
| Count the first 100 bytes of a burst in no lower bound. One command at a new base delay had read as 523 kbit/s. | None of 161 seeds. |

Two attempts to repair that base delay afterwards failed. Distrusting lower bounds after each rise of it changed nothing, and
limiting what small bursts add to the estimate gave 0.979.

## Longer routes, jitter and foreign queues

After a handover added 20 ms, the estimate of `air-low-orbit` fell from 15 to 1.1 Mbit/s, because a constant delay looks like a
continuous backlog. A delay that stands while the sender has room no longer counts as one, and a busy path accepts a step of
its delay after 1 s. Video rose from 0.88 to about 0.94.

| Option | Result |
| --- | --- |
| Subtract the standing delay with its jitter from each sample | The lower bound rose to 60 Mbit/s on a link of 10, and the queue to 150 ms. |
| Accept any constant delay after 1 s | CUBIC's plateau passed for a route, and bulk of `air-outside-tcp` fell from 4,600 to 3,200 kbit/s. The delay must have risen in one step. |
| Probe by up to the jitter in each round | Video of `timing-marginal-link` 0.95, but commands of `deadline-thin-link` 0.90. |
| Probe only while the mean delay is below the prediction | Commands 0.95 to 0.98. The mean is no more precise than the estimate of the jitter. |
| Probe quickly until the estimate first falls, and retract when commands wait | Chosen. Video of `timing-marginal-link` from 0.84 to 0.98, and its commands from 0.9998 to 0.9996. |
| Retract only above 70% of the estimate | On 24 fresh seeds, video 0.98 against 0.92, but commands 0.994 against 0.999. Commands come first. |

## TCP on a short slow link and a long fast one

TCP stayed on the short link, at 5.2 of 31 Mbit/s, because its backlog never reached the difference of the delays. Once that
backlog has lasted, trains measure the other paths, and one that is faster than all nearer ones together is used for 30 s.
Starting at the first drop gave 14.7 Mbit/s, and starting after 500 ms of backlog gives 19.5.

## Open

- On a lone link with 25% loss, video's parity and the commands' copies fill the link. `deadline-thin-link` leaves bulk
  100 to 230 of the 250 kbit/s that it expects, and about 0.2% of commands wait too long behind video.
- Where the jitter is underestimated and commands have no slack, retractions can keep the estimate too low for video. One seed
  in ten of `timing-marginal-link` decodes 10% of its frames.
- Bulk of the `failover` family is 14% below the previous engine, and video of `pair-lte-swing` is 0.52 against 0.59.
- The first overload behind a policer can measure its rate too low. `air-policer` then takes 20 s to grow from 80% to all of it.
- A sender that cannot get 30% of a link beside a foreign queue counts its own queue as foreign.

## Commands that overtake the load

On Wi-Fi with priorities, a drone that sends both commands and video read a queue of 2 ms while its video waited for seconds: the newest acknowledged frame
was always a command. The estimate rose to ten times the medium's rate, parity to nine times the source, and commands fell to 5 to 72% (`all-peers` 116).
Now, once the path has shown overtaking, such a frame gives rate control no sample. The newest frame of the load in the bitmap gives one instead: it arrived after the
previous acknowledgement left, which bounds its delay from below. In that draw, commands went from 72% to at least 99.9% and video from 0 to 70%; `all-peers` 127 and 132 and
`mesh-fleet` 122 lost their failures too. `mesh-fleet` 128 did not: its commands, voice and acknowledgements alone exceed the medium's packet rate.

## What real daemons showed

The simulator passed both congestion scenarios, and real daemons failed them: 38% of frames in `congestion-bulk`, and 939 Mbit/s offered to the 50 Mbit/s mesh of
`congestion-policer`. Six earlier builds failed alike, so no recent change was the cause. A `settle_s` of 1 reproduced both in the simulator.

| Cause | Fix | Result |
| --- | --- | --- |
| A path that starts under load takes the queue for jitter, up to 30 ms, and keeps it. | `IdleJitter`: if most of a link's paths were steady before its first load, later ones are too. | Frames from 42% to 94 and 99%, simulated with a `settle_s` of 1 |
| Loss from a full buffer started relay searches, and each route had a controller of its own. | No route while the link's policer detector sees drops. | 148 to 50 Mbit/s offered, simulated; real daemons still offered 350 to 620. |
| Loss counted as contention only on a path with no elastic traffic, and real daemons always have a little. | Up to 3 kB/s does not count. | Real daemons stayed below 62 Mbit/s. |

A limit on the jitter from the difference of nearby samples changed nothing: slow flows give too few. Turning off the foreign queue changed nothing either.
A stream of 80 bytes a second could wait 100 s after one contended moment, since its wait assumes 200 competitors. The wait now speeds up after 3 s of calm; after 1 s, it cost
`congestion-policer` 1.7 points.

The first ten samples can also understate the jitter of LTE, and the bandwidth estimate then stays at a third of the link. Correcting it by the reference delay's jitter, up to
twofold, raised `pair-one-way` from 94.6 to 97.7% of frames over 20 seeds, which is within their noise, and the worst `pair-lte-only` from 96.9 to 99.1% of commands.

On an idle LTE link, a delay within twice the estimated jitter could pass for a backlog and mark the path as thin, which reduced the copies of commands. An untested
path now needs more than that: `pair-lte-only` missed its bound in 3 of 100 seeds instead of 16.
