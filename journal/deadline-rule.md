# One deadline rule

Figures are from the simulator, on tuning seeds.

## Problem

The rules of [clock-bound.md](clock-bound.md) call a path fast or slow by its lowest round trip ever. Between the two, and after any
rise, every command is discarded: LTE at 52 ms with 14 ms of jitter delivers none. They also assume at most 2:1 asymmetry, and deliver late beyond it.

## The rule

A raw delay is the true delay plus the clock offset. A packet is delivered if either test passes:

| Test | Why it is safe |
| --- | --- |
| Its causal age is within the deadline | The causal bound never understates an age. |
| Its raw age exceeds the reference by at most a quarter of the deadline | The offset cancels, and a fast path takes at most three quarters. |

The reference is the raw delay plus jitter of the quickest live inbound path. The window is wider only if that path is over three quarters of
the deadline slower than the quickest frame ever seen, or if its round trip exceeds 450 ms with no slower path beside it.
The sender runs the same function on its own samples, so no packet carries a claim about its deadline.

| Part | Job |
| --- | --- |
| `ClockOffsetEstimator` | The lowest raw delay of each direction, with drift. |
| `ReferenceDelay` | Falls at once. Rises after 320 ms, and only by frames that the sender has not marked as backlogged. |
| `OutageDetector` | A path stops counting once the sender reports it failed and the receiver has heard nothing for 320 ms. Silence alone may be an idle path. |
| `DeadlinePolicy` | The two tests. |

## Results

| Commands on time, worst pair (3 to 8 seeds) | 9ef4fe4 | The rule |
| --- | --- | --- |
| LTE at 52 + 14 ms, with video and bulk | 0 | 0.987 |
| The only link rises from 30 to 50 ms | 0.094, and a gap of 107 s | 0.997, and 0.36 s |
| A 2 s round trip | 0 | 1.0 |
| The mesh works one way, and the satellite the other | 0.987, and no voice | 0.99995, and 0.9999 of voice |
| An uplink six times as slow as the downlink | 0.989, and 17 late | 0.986, and none late |
| 2.8 Mbit/s at 25% loss, with video and bulk | 0.991 | **0.963** |
| A flapping mesh beside LTE | 0.9997 | **0.9988** |
| Two carriers that follow recorded traces | 0.987 | **0.977** |
| The main job; its decodable frames | 1.0; 0.952 | 0.9998; **0.941** |

The window is about 10 ms narrower than before, which explains the bold rows: the rate controllers let queues grow past it.

Of 400 lone links and 400 pairs of links, 9ef4fe4 fails 167 and 123. The rule fails 79 and 47, most of them in the check of status against
delivery, which 9ef4fe4's runs did not have. One draw had late commands, and 42 had a gap over the bound, on loaded links or radios with turns.

**The random engine test has late packets in 17 of 320 seeds.** All but one of them have a 500 kbit/s link that urgent traffic overloads, and most have three nodes.
Frames for one peer then wait behind those for another, and the sender does not mark them.

| Marking | Seeds with late packets, of 320 | Draws with a gap over the bound, of 800 |
| --- | --- | --- |
| Each path by its own bytes | 17 | 42 |
| Also every path of a link, for 320 ms after one of them was backlogged and late | 7 | 71, up to 19 s |

The second turns lateness into blackouts, because nothing holds the load back so that an unmarked frame can leave. Marking is only sound
if one scheduler can pause a whole link.

## Wrong guesses

| Guess | What happened |
| --- | --- |
| The pause of lower classes cost video on two carriers (0.82 to 0.68). | Without any pause it was 0.69. A threshold of 30 ms of slack, which no path can have under the new window, had turned on the bottleneck limiter: 0.80 at 15 ms. |
| The narrower window cost video without LTE (0.46 to 0.40). | Moving the sender's margin by 10 ms either way changed nothing. Command repeats had moved onto the crowded mesh. Two changes that kept them on the radio gave 0.45; they were not measured apart. |
| Jitter is the lowest range of recent intervals. | On a link that keeps order, dense frames bunch near the top, so the range is a third of the jitter. The height above the long-run base replaced it. |
| A radio's spread is all jitter. | Frames that wait for a turn merge into one air packet, and packets were up to 2 ms late. Half an air packet is now subtracted. |
| Only the sender's bytes matter. | On a shared queue, commands waited behind the receiver's own video: 17 late in a run, and none once the receiver marks those samples itself. |
| The list of live paths can follow the packets in a frame. | The first five commands of each move to the satellite were judged before it, and discarded. |
| A round trip over 450 ms is slow for every class. | 300 ms is fast for positions, which arrived up to 1.5 s old. The threshold is now at least 1.5 deadlines. |

## Later changes

| Change | Result |
| --- | --- |
| On a point-to-point radio, a wait while the link was idle is jitter even behind a backlog | A radio with 59 ms turns: from 0.34 to 0.84 of commands, together with pacing every class during a pause. |
| A confirmed rise is not a queue for the radio's rate, and serialization uses the configured rate | A rise from 96 to 139 ms: the gap fell from 8.7 to 1.0 s. |
| A keyframe allowance from the highest backlog of a simulated idle queue | Late video in 5 of 600 draws. None once the peak must recur and a rise of capacity clears the history, but 3 of 1,000 with the queue model. |
| Trial: a rise or confirmation needs 160 ms of mostly clear frames whose delay does not fall, and jitter needs a mostly clear interval | Late packets in 18 of 320 random engine seeds, against over 30 on an earlier commit. Slow recovery after a restart in 8 of 600 draws, against 0. |
| The same, and frames over 300 bytes count as backlogged | 7 of 320, and 12 of 600. A large frame's own transmission had counted as delay. |
| `clock_error_ms = 1`, on `carriers-lte` with that trial, 6 report seeds | Worst pair's commands from 0.9875 to 0.9942 (a change of 0.0067 ± 0.0037). Video did not change measurably. |

## Keeping Kestrel's own queues out

With the queue model, the rule still delivered late: in over 30 of 320 random engine seeds, in every run of `load-sweep`, and up to 599 voice packets on
the Wi-Fi fleet. Printing the inbound paths at each late delivery showed three causes, and none was the rule's two tests.

| Cause | Example |
| --- | --- |
| Other Kestrel nodes held the queue for over 320 ms | 200 streams start at once, and the post, which carries none of them, takes 141 ms for the mesh's delay. |
| The first interval set the jitter, under load | 134 ms of "jitter" on a 500 kbit/s link |
| A sender stuck in its own Wi-Fi queue was taken for an outage | Voice over the satellite, 500 ms old, beside a mesh that worked |

Each row adds to those above it. Draws are 400 lone links and 400 pairs; a gap fails above 500 ms plus the round trip and any stall.

| Change | Engine seeds with late packets | Draws with late commands | Draws with a gap |
| --- | --- | --- | --- |
| None | 18 of 160 failed | 5 | 30 |
| `SharedQueueDetector` marks frames behind other peers' load; a pause covers the link and is requested of peers; longer confirmation for longer deadlines | 13 of 160 failed | | |
| Frames over 300 bytes cannot raise the reference; a changing delay restarts the confirmation; a frame counts as backlogged if a marked one arrived during its wait | 4 of 320 | 2 | 68 |
| Urgent traffic is marked above 20 kB/s | 3 of 320 | 1 | 94 |
| Instead of those restarts, a run of clear frames whose delay does not fall | 2 of 320 | 2 | 47 |
| A confirmed rise goes on without a new wait; the marking rate grows with the round trip | 3 of 320 | 1 | 32 |
| Commands always get the unmarked rate; single marks do not end a run | 4 of 320 | 1 | 19 |
| The receiver requests the pause when it discards every packet, and pauses its own load | 4 of 320 | 3 | 17 |
| Only a thin link's measured capacity lowers the marking rate | 5 of 320 | 1 | 12 |
| Jitter above 30 ms must be in eight intervals; marking at 32 kB/s | 3 of 640 | 2 | 11 |

Then 4,000 and 8,000 fresh draws showed rarer faults.

| Fault | Fix |
| --- | --- |
| Blackouts of up to 14 s on a radio. Its rate controller took a longer delay for a queue, a command's transfer time at the lowered rate exceeded the window, and without traffic the rate never grew. | The transfer time uses the configured rate, and a confirmed rise clears the measured one. Gaps over 1 s beyond the bound fell from 34 of 8,000 draws to 4 of 4,000. |
| That made a radio at half of its configured rate late, because half of that rate is no pause. | A radio confirms a rise only by a trickle, a sixth of its rate. |
| The satellite seemed to fail just after it took over, because its acknowledgements had returned on the mesh. | With no live path, a slow one that has just failed still carries urgent classes. |
| The base delay drifts up between small frames, so the estimated capacity rose 30% above the link's, and ended a keyframe allowance. | The allowance uses the highest rate by the receiver's clock. |

Two changes to the lab's checker follow the promise, and removed reports that were not faults: keyframes that cannot fit are excused, and a radio that yields
its slot can wait for two. A third excused keyframes by half of the round trip, as the engine estimates it. An independent review found no basis for that in the promise,
so it was removed, and such video counts as late.

| Wrong guess | What happened |
| --- | --- |
| More marks are safer. | Each one delays the confirmation by a round trip, since only the sender can end it. The receiver's own test of whether the delay falls was worth more than any mark. |
| The sender can decide the pause alone, from the same function. | Its reference and the receiver's differ by a few samples, and one draw then had no commands for 5 s. |
| An eighth of the measured capacity cannot make a queue. | The estimate spikes after a change of the base delay: three more seeds were late, with hundreds of packets. |
| Arriving load shows a shared queue half a round trip sooner, so it should start the pause. | `load-sweep` was late in 13 of 24 seeds instead of 5. Held frames return together, and the pause hides the contention from admission. |
| A longer wait for a larger rise, up to 100 ms more, lets other nodes react. | 2 of 24 instead of 5, but a step of 238 ms then cost 680 ms of commands. With later changes and up to 70 ms, it was 0 of 128 fresh seeds instead of 7, and that was kept. |

## The worst draws

The gaps that exceeded their bound the most, of 5,000 draws, had causes outside the rule. Together the fixes cut the UDP draws with a gap from 36 to 22, and the largest excess from 11.4 s to 0.5 s.

| Fault | Fix |
| --- | --- |
| A rise from 570 to 1,200 ms beside 1,140 ms back put the estimated age over `max_deadline`: no command for 14 s. | The repair window holds while half of the present round trip fits. |
| The receiver waited a whole extended deadline for a command that the sender had stopped repeating: 800 ms. | It waits one deadline plus the spread of the paths. |
| A slow path that had failed carried nothing until it was acknowledged, a round trip after its return. | It is probed with commands, as a fast one is. |
| A stall during a rise was confirmed as the delay, because the samples before it hid the drain. | A jump restarts the run. |
| The bandwidth estimate reached 46 Gbit/s after a rise of the base delay. In another run, a frame's time rounded to 0 and a repair loop never ended. | Departures before the rise are dropped, and a shard is not replaced in its own pass. |
| Jitter measured as 7 of 15 ms held bulk at 500 bytes a second on an idle link. | A starved sender measures it again, from differences. |
| The deadline followed a step within 0.4 s, but rate control took it for a queue for seconds, and lowered the bandwidth to what it then sent. | A confirmed rise is subtracted from its samples. A step of 200 ms cost 1.2 s of video instead of 3.0, and voice in all draws rose from 98.4 to 98.9%. |
| A rise followed each peak of 26 ms of jitter and fell again, so the jitter was never measured. | A fall ends the rise. |
| In a session's first second, a long round trip counted as slow because the slower path had not been heard yet. | Commands assume such a path for 1.5 s. |

Three changes were not kept.

| Trial | Why not |
| --- | --- |
| Elastic traffic keeps 4% of the link behind a foreign queue, where it gets almost nothing | Its frames delay each confirmation, and the longest gap in voice grew from 180 to 520 ms. |
| Elastic traffic probes the bandwidth, as video does | 5% more goodput for 0.02 to 0.08 points of commands. |
| One acknowledgement by satellite does not raise a path's feedback delay | An idle path's failure still took 1 s to detect in the worst seed. |

## Keyframes near the limit

180 kB keyframes on idle 10 Mbit/s LTE, the case that the allowance was made for, decoded **no frame**. Its test had 204 kB. The allowance began when a keyframe exceeded
the deadline less half a round trip, 155 ms, but the receiver accepts only the deadline less a whole one, 127 ms. Jitter also overstated the peak rate.

A window of exactly the keyframe's transmission time is never late where the keyframe could be on time, under any asymmetry. But it leaves no room for error.

| Window | That case, decodable | Draws with late video, of 4,000 lone links | Decodable on steady links under 60% load and 150 ms |
| --- | --- | --- | --- |
| Exactly the transmission time | 0.73, and 0.04 in the worst of 8 seeds | | |
| **20% more on round trips up to 100 ms** | 0.92 | 4 | 0.87 |
| 20% more on every round trip | | 8 | 0.89 |
| 20% and 12 ms more | | 9 | 0.92 |
| Twice the time and 30 ms | | 29 | 0.94 |

The promise ranks lateness above the picture, so the bold row was kept, with no allowance on a long round trip while the capacity is in doubt. The cost is real: at 72 ms each way, keyframes
of 50 ms mostly fail, because the link could as well be 143 ms one way and 1 ms back. `clock_error_ms` removes the doubt.

## Open

- A radio at a quarter of its configured rate fills whole air packets, which look like turns. It delivers late. *(Replaced: [radio-delay.md](radio-delay.md).)*
- `max_deadline` limits an estimate. With 600 ms one way and 24 ms back, video arrives 1 s old, which no receiver can know.
