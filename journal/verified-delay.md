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

## Unsolved

- **Dips of a cellular link.** The generated traces fall under 20 kbit/s, and deliver in bursts 150 ms apart. Those are idle gaps by this rule, just as behind another program's TCP,
  whose queue counts as delay. The lab counts the link as fast throughout. Each rule that followed TCP's bursts better made more of these commands late.
  That suggests two histories that cannot be told apart, but a slower probe might still separate them, so it is not claimed as a limit.
- **Steps and jitter see only the path's own frames.** They are the evidence that is not by construction. A busy time in every frame of a shared link would close that, for 5 bytes a frame.
- **Other nodes' commands and voice** are in no busy time. The budget's guess that the link is contended still guards against them.
- **A queue that has stood since a path's first frame** is that path's lowest delay (WRONG10). A new path would have to need an idle gap too.
- A full buffer that drops every frame for 320 ms counts as an outage, and a slower path then sets the deadline (seed 137). A keyframe's allowance makes video a few milliseconds late (seed 3343).
- In about 1 seed of 1,000, video has not recovered 5 s after the rate has.
- `DrainRateEstimator` and the detectors of outages, queue growth and shared queues remain. They serve the marks and the pause.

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
