# A delay counts only after an idle gap

All figures are simulated. "Late seeds" are those of `ChangingLinkTest` with a late packet.

## The problem

A deadline must follow a link that becomes slower, and must not follow a queue of Kestrel's. [Three rounds of rules](bugs/own-queue-taken-for-delay.md) left a late packet in 1% of the seeds.
A trace of each rise of the verified delay, in the 26 late seeds among the first 3,000, showed that every rule had its own way to be wrong:

| Rule that verified the queue | Seeds | How |
| --- | --- | --- |
| A level delay | 8 | A full buffer is level. |
| One frame of a probe | 7 | A stall passed it, or frames for another peer went on meanwhile. |
| Two signs of other traffic | 6 | Other peers' frames and lost frames looked like stalls. |
| A step | 4 | It began inside a queue, or lost frames explained it. |
| None: a keyframe's allowance | 1 | |

On a Wi-Fi mesh that 24 uploads fill, a post gets one turn in 135 ms. Its receivers took that for other traffic, and later for jitter, and delivered about 2,000 commands late in 10 s.

## The rule

A queue keeps its link busy. So if two frames arrive further apart than the link needs for everything that was sent between them, one of them met no queue of that sender's.
Each frame of a probe states that need as a cumulative **busy time**, and the receiver looks for such **idle gaps**.

| Part | Rule | Reason |
| --- | --- | --- |
| Busy time | It counts every frame of the link at 64 kbit/s, or at 320 kbit/s among six nodes or more, and the video and bulk that other peers send. | A frame that bypasses the probe then delays the result, and cannot falsify it. |
| A private path | It counts only its own frames, while later frames of other paths meet no queue. | A post cannot hold 50 vehicles for one cell's queue. |
| Verification | Two successive gaps end with the same delay, or with a peak that bursts have kept reaching. | A stall makes one gap. |
| A step | It needs no probe if the path's own frames cannot explain its gap, it starts at the verified delay, and no probe has recently run. | Without this rule, a step among 13 nodes stopped commands for 1.8 s instead of 0.5 s. |
| Expiry | After 1 s above the verified delay, the receiver requests a probe. After 3 s without a result, the rise is void. | A queue can hide the end of a rise. |
| The probe | It keeps the link to half of that lowest rate, and carries single commands. It ends once the link has been undelayed for 200 ms, and no other follows for 3 s. | Each of a hub's peers may request one. |
| Jitter | Among many nodes, over 30 ms counts only once a probe has shown it. A rise after a lost frame is no evidence. | Other nodes' bursts look like jitter. |

The rules for plateaus, stalls and signs of other traffic are deleted, and so is the probe's estimate of the link's rate.

## What each step gained

The steps are cumulative. Counts under about 5 are within the noise.

| Step | Late seeds in 1,000 | Elsewhere |
| --- | --- | --- |
| Before | 8.7 | The Wi-Fi post: about 2,100 late commands a run |
| Idle gaps, at the measured delivery rate, stated for 10 s after each probe | 34 | |
| At the lowest rate instead | 7.5 | |
| The whole link counts outside a probe; a step starts at the verified delay | 2.3 | The Wi-Fi post: 1,750. `thin-mesh`: 1 of 64 draws has late packets, against 4. |
| Other peers' load counts and pauses; only probes state a busy time | 1.0 | The Wi-Fi post: 330, but 35% of its commands on time instead of 58% |
| The limit on jitter | 0.7 | The Wi-Fi post: 1 in three runs |
| A probe ends when the link has drained | | The Wi-Fi post: 54% on time |
| Commands pass in a probe | 5.5, and 2.0 once no measured rate was left | `load-sweep`: from 99.4% to 99.9%. `timing-foreign-bursts`: from 80% to 85%. |
| No step, and no new jitter, just after a probe | 0.5, from 1.75 on the same 4,000 seeds | |
| Measured bursts need a dip in only one interval | | `timing-foreign-bursts`: from 81% to 87% |

## Results

The seeds of `ChangingLinkTest` were all used for the diagnosis, so fresh ones will do worse. Its checker also changed: it had judged a packet by the link's rate at its delivery,
and now takes the lowest rate since 1 s before it was sent. That excused one seed in about 3,000. The last changes, to the rules for bursts, private paths and steps, followed most rows below.
With the first two, 2 of the first 300 seeds are late, one of which is new.

| Check | Before | After |
| --- | --- | --- |
| `ChangingLinkTest`: late seeds | 26 of 3,000 | 2 of 4,000 |
| `OwnQueueTest`, each of its four cases: late seeds | | 0 of 500 |
| The Wi-Fi post: late commands a run; commands on time | About 2,100; 58% | 0; 54% |
| `thin-mesh`, with the group trees in the second column: draws with a late packet; commands in the steady state | 4 of 64; 90.4% | 0 of 32; 92.4% |
| `lone-link`, 200 draws: failed draws; commands | 9; 97.44% | 11; 97.46% |
| `timing-foreign-bursts`, 40 seeds: failed seeds; commands | 8; 82.0% | 3; 87.2% |
| `timing-foreign-queue`: commands; longest gap | 99.7%; 640 ms | 99.0%; 480 ms |
| An LTE uplink that swings around 2 Mbit/s, 24 seeds: seeds with late commands; their count | 3; 331 | 3; 160 |

A fast ramp of the delay now costs a probe's round trip, which the plateau had saved. On a ramp to 830 ms, the gap grew from 1.1 to 2.2 s.

## The remaining late packets

Every late run was traced to the frame that raised its deadline: 5 of 4,000 new seeds of `ChangingLinkTest`, 5 of 1,000 of `RandomFaultTest`, 4 of 64 draws of `thin-mesh` and 4 of 24 seeds of the swinging uplink.

| Cause | Fix | Its own gain, on the seeds of the diagnosis |
| --- | --- | --- |
| The post's busy time omitted 50 talkers' voice, so a level queue of theirs passed its probe. | Received commands, voice, positions and broadcasts count, if they met a queue. | `thin-mesh`: late draws from 4 to 0 of 64; commands from 90.4% to 91.2% |
| A growing or full queue kept a path silent, which counted as an outage. | A silence must also outlast twice the last frame's queue, or that queue plus 1 s. | Seeds 137, 526 and 11162 |
| A dip of the rate made a gap while frames from before the probe were still queued. | If the delay has just fallen and has no recurring peak, the probe must have lasted as long as the rise, plus 80 ms. | The swinging uplink, 100 other seeds: late seeds from 9 to 3, late commands from 465 to 159 |
| A full buffer on a sparse path was a step. | A rise that loses over 6 frames in a row is none. | Seeds 555 and 20434 |
| A gap spanned broadcasts, which cost more airtime. | None may, unless the probe holds the link. | Seed 10450 |
| A path that was 1 ms too slow for a moment followed any queue for 10 s. | That needs a delay above the whole deadline. | Seed 11068 |
| A queue stood when a node restarted (WRONG10). | Between two nodes, a new path needs an idle gap. Its first frames state their busy time, so it rarely needs a probe. | Seeds 485 and 1125 of `RandomFaultTest` |
| Bursts a second apart ended their own verified peak. | The time that a frame waited does not count as a fast link. | `timing-foreign-bursts`, 32 seeds: from 82.4% to 85.0% |

The fourth to sixth rows were built together, so their seeds are assigned by the traces. With all of them `timing-foreign-bursts` has 86.9%, against 86.0%.

On seeds that no diagnosis used, the gain is much smaller. The second column also has the same day's changes to other components.

| Runs with a late packet | Before | After |
| --- | --- | --- |
| `ChangingLinkTest`, 10,000 seeds from 2,000,000 | 8 | 5 |
| The same: runs with a silent class | 14 | 7 |
| `thin-mesh`, 64 draws; commands in the steady state | 2; 91.8% | 2; 92.5% |
| The swinging uplink, 100 seeds, without the last fix below; late commands | 9; 357 | 6; 126 |
| `RandomFaultTest`, the 1,000 seeds of the diagnosis | 5 | 7 |

Each change reshuffles which seeds fail, so fixing the traced ones proves little. A version before the last fix was late in 8 of 6,000 other seeds. That fix: a path whose last sample was undelayed is private only if
another path's undelayed frame is 320 ms later. Without any margin, a shared queue that began between the two was verified (seed 1000065). With no such rule, the probe of a slow standby cost another peer 1% of its commands.

**Cost.** A link that dies behind a long queue fails over later, by up to that queue plus 0.7 s. On 60 draws each of `lone-link`, `link-pair`, `failover` and `overload`, commands and voice are unchanged. Video in `lone-link` fell from 80% to 75%,
but 12 seeds each of three of its worst draws showed no difference. One draw of `overload` had two commands of 81 ms, on a link of 298 kbit/s whose jitter included its queue.

| Option that lost | Why |
| --- | --- |
| Every new path needs an idle gap. | A loaded hub never has one. After a post's restart, commands stopped for 11 s instead of 5, and 11 nodes that start on 480 kbit/s delivered 86 of 500 commands. Ignoring the load of private paths did not help. |
| The longer probe also for recurring bursts | No further gain on the uplink, and `timing-foreign-bursts` fell from 87% to 85%. |
| 200 ms instead of 80, after a fall of 20 ms | No late command in 24 seeds, but the gap of `timing-foreign-queue` grew from 0.5 to 0.9 s. |
| A measured peak counts only above 80 ms. | `timing-foreign-queue` fell from 97.9% to 96.3%. |
| Only a node with one peer states the first busy times. | The spokes of a hub with two peers believe that they are alone, and waited for a probe: 2.7% of one pair's commands in a draw of `failover`. |

## Unsolved

- **Dips of a cellular link.** The generated traces fall under 20 kbit/s, and deliver in bursts 150 ms apart. Those are idle gaps by this rule, just as behind another program's TCP,
  whose queue counts as delay. The lab counts the link as fast throughout. Each rule that followed TCP's bursts better made more of these commands late.
  Under about 32 kbit/s that is [a limit](bugs/long-path-or-own-queue.md). The seeds that are still late were not traced to show that they are within it.
- **A private path** is inferred from an earlier frame of another path, and that path can fill the queue afterward (probably seed 1000044).
- **Steps and jitter see only the path's own frames.** They are the evidence that is not by construction. A busy time in every frame of a shared link would close that, for 5 bytes a frame.
- **The frames of nodes that the sender does not hear** are in no busy time. The budget's guess that the link is contended still guards against them.
- **A queue that has stood since a path's first frame** is that path's lowest delay (WRONG10), on a link of three nodes or more, and in the round trip's other direction (seed 452 of `RandomFaultTest`).
- A hub's queue for one peer on a full Wi-Fi mesh can be silent for 6 s. That counts as an outage, and a satellite then sets the deadline. A keyframe's allowance makes video a few milliseconds late (seed 3343).
- In about 1 seed of 1,000, [a class has not recovered](bugs/class-silent-after-rate-returns.md) 5 s after the rate has.
- `DrainRateEstimator` and the detectors of outages, queue growth and shared queues remain. They serve the marks and the pause, and their removal was not tried.

## Wrong guesses

| Guess | What happened |
| --- | --- |
| What arrives behind a queue bounds the link's rate from below. | Every average of it outlasts the fall that starts the queue. It made four times as many seeds late as the old rules, and half of it still failed once commands used the probe. |
| Frames can state their busy time for 10 s after a probe, for free evidence. | It followed another program's bursts best, at 86% of commands, but an LTE uplink's dips passed too: 5 of 24 seeds were late, against 1. |
| A sender can probe unasked when its only path fails. | 17 of 200 `lone-link` draws failed with it and without it. An earlier request, after 120 ms of any rise, left 13. |
| Any undelayed frame of another path since the rise began shows a private path. | It can precede the fall of the rate. It must be later than the path's newest delayed frame. |
| Other peers' late load should void a step. | On private cellular paths it is late now and then. Group voice stopped for 1.2 s instead of 0.7 s in one seed of `multicast-delay-step`. |
| A lease of the allocator shows when bursts are other nodes'. | The Wi-Fi post has none, and 1,000 commands a run were late again. |
| A probe has drained the link after 100 ms without a delay. | That is a pause between two bursts of TCP: `timing-foreign-bursts` fell from 80% to 68%. |
| A burst's peak counts only as far as it is verified. | Behind TCP among nine nodes, the queue outgrew it, and commands fell from 79% to 57%. A path that is verified as slow now follows the whole peak. |

## The swinging uplink, traced

Seeds 1009 and 1018 are the only late ones among 30, with 48 and 88 commands. In both, the gaps that verified the delay came while the link carried 10 to 25 kbit/s, which is within
[the limit](bugs/long-path-or-own-queue.md). But the measured peak then keeps the deadline extended for over a second after a frame has arrived without delay, and the video's own queue makes more
commands late. The limit does not cover those. 

A link whose rate dips shows that often, and another program's TCP starts on a calm one. So where a rise has ended by itself in the last 10 s, a delay that falls or comes in bursts now counts only after 2.5 s.
A level delay counts as before.

| Rule | Seeds 1001 to 1040: late seeds; commands | Fresh seeds 2001 to 2100 | Commands on time: the uplink; `timing-foreign-bursts`; `timing-foreign-queue` |
| --- | --- | --- | --- |
| Before | 2; 136 | 6; 363 | 96.78%; 86.24%; 98.74% |
| Bursts must last 2.5 s | 0 | 2; 151 | 96.77%; 86.24%; 98.73% |
| **The same, only for a rise of over 40 ms** | 0 | 1; 126 | 96.77%; the other two were not measured again |
| The peak ends after 200 ms without a delay | 2; 57 | | With both rules, the last fell to 97.53%. |

The first version left video silent in five more of 4,000 seeds of `ChangingLinkTest`. A small real rise counts as undelayed, so it never outlasted a dip.

The mean longest gap on the uplink is 970 ms, against 973. Seed 2077 is late with 6 s too, and was not traced. Not measured: bursts that start after such a transient,
and pause for 200 ms more often than every 2.5 s. Only the commands between those would arrive.
