# Commands were late behind their own copies

**Found by** an independent tester (a model). When a 12 ms link fell to 200 kbit/s under only commands and voice, 1,207
of 1,487 commands were late, by up to 845 ms, until the run ended. The random engine test had shown the same in a few
seeds.

**Cause.** Urgent traffic under 32 kB/s counted as making no queue, and a pause allowed that rate. On a slower link its
queue stood through the pause, was confirmed as the link's delay, and extended the deadline.

**Fix.** While a path's delay is above its reference, `DrainRateEstimator` measures what it delivers. Frames above half
of that, but at least 5 kB/s, are marked as backlogged, and a pause keeps to it. A queue of the sender's then shrinks,
which the receiver sees. Also, only a confirmed step lets a rise continue without a new wait, and a small frame behind a
large one does not measure jitter.

| Seeds with a late packet | Before | After |
| --- | --- | --- |
| The rate falls to 60 to 160 kbit/s for each flow | 80 of 400 | 7 of 400 |
| A new path starts under overload | 13 of 400 | 3 of 400 |
| The random engine test | 3 of 500 | 5 of 500 |

**The first version caused blackouts.** It was late in only 1 of 1,000 seeds of the first row, but the reference could
not follow a foreign TCP queue, which cost 15% of commands, and acknowledgements kept a path marked after a real rise.
Now the drain rate is suspended for 10 s after a confirmed step, and does not apply to acknowledgements.
`timing-foreign-queue` tests that.

**Cost.** Behind foreign TCP, 1 of 32 seeds has a gap of 4 s in commands; before, the longest in 8 seeds was 0.5 s. The
cause is not established.

**Not kept.** Limiting the first jitter estimate to three times the mean excess helped a little, but
`video-intra-refresh` then missed its floor.

**Open: broadcast voice.** No path counts a node's group frames, and they do not pause, so their queue still passes for
the link's delay: 160 of 1,486 commands were late at 150 kbit/s. Marking a path's frames until the group rate has
reached its minimum only halved the late seeds, and was not kept.

**Open.** The random test's remaining seeds have several causes: a first jitter estimate that includes a queue, a queue
that other peers' frames share, a first round trip that was measured behind a queue, and a keyframe allowance, which that
checker does not excuse. A real fleet once delivered 1,676 late commands on its radios during a stall of the emulator; that
was not reproduced.

**Test.** `OwnQueueTest`. `tests/cases/deadline-late-under-overload.sh` shows what remains.

## Delay probes

**This attempt was reverted.** The [next section](#evidence-before-probes) replaces it.

An independent tester (a model) then showed late group voice behind a relay (WRONG59). A new property test with swinging
rates, `ChangingLinkTest`, had late packets in 530 of 2,000 seeds.

**The mechanism.** The reference rose unless a frame was marked, and the mark came from a guessed rate of one path. Every
guess has a thinner link, and no path's rate covers broadcasts or other peers.

**The attempt.** The burden of proof is reversed. `VerifiedDelay` caps the base delay that deadlines use, and rises only by a
probe: a queue of the sender's drains during a silence and grows by padding, and a link's delay does neither. That needs no
rate, so `DrainRateEstimator` was removed. Jitter extends a deadline only up to twice the rise between successive frames,
because a queue builds up gradually. The earlier rule still decides when a rise has lasted, and still guards against other
nodes' queues.

| Seeds with a late packet | Without probes | With them, in intermediate versions |
| --- | --- | --- |
| `ChangingLinkTest` | 530 of 2,000 | 13 of 2,000 |
| The rate falls under multicast voice | 129 of 400 | 0 of 1,000 |
| The rate falls under commands and voice | 7 of 400 | 0 of 1,000 |
| A new path starts under overload | 3 of 400 | 1 of 1,000 |

The testers' cases with real daemons passed, and the longest gap behind foreign TCP in 16 seeds fell from 4.2 to 0.8 s.

**Cost.** The wire has a new record and two bits in acknowledgements. A real rise is followed later: the mean longest gap
in 400 `lone-link` draws rose from 770 to about 810 ms, and by over 1 s in the worst, because a lost probe costs a round
trip. Commands on time fell by 0.2 points there. Where a link is thinner than its urgent load, packets that had been
delivered late are now dropped, and silences cost some more: 76% were on time in `ChangingLinkTest`, against 78%.

| Wrong guess | What happened |
| --- | --- |
| A silence can follow every missing acknowledgement. | Ordinary loss started one, and 3 to 8% of commands were lost on a lossy mesh. Unrequested probes only add padding. |
| Padding that passes quickly proves that there is no queue. | In a pause the load is low, so it passes behind a deep queue that drains. A later frame must agree too. |
| Padding is harmless. | On a thin link it overflowed the buffer, and looked like a step that called for more. It stops once a probe has changed the delay. |
| The jitter limit can apply to the whole reference. | Dense frames that keep their order cannot show their jitter again, and rate control changed. It limits only deliveries. |
| Every delayed path must keep silent. | A path whose rise was already verified lost voice to the probes of five others. |

**Why it was reverted.** Reviewers (models) showed blackouts in plain use.

| Regression | Cause | State |
| --- | --- | --- |
| No commands for 7 to 21 s beside foreign TCP on a 1 Mbit/s mesh | One foreign packet takes 12 ms there, so a probe's three delays rarely agree within the jitter plus 15 ms. | Not solved. An own queue only falls in a silence, so a one-sided test over several probes may do. |
| Bulk stopped for 54 s beside voice after a rise from 10 to 85 ms | The probe requests; the mechanism is not established. The sender's reference could not rise while one stood. | Not solved |
| A listener had no multicast voice for 15 s after two steps | Not established | Not solved |
| The gap after a step of 470 ms doubled or tripled | Without an unrequested probe, verification costs a round trip. | Not examined again |
| A slow shared mesh collapsed at the start | Every path sent padding sized by the whole link's load. | Solved: no padding on a congested link. `scenarios/multicast-slow-mesh-start.toml` shows it. |
| A gap of 780 ms instead of 660 after a rise of 238 ms | A silence followed a padded probe that had already passed. | Solved |

Two simulations also missed their floors with the last version. Removing `DrainRateEstimator` was a mistake: eight position
senders on 700 kbit/s left 78% of commands on time without it, and 89% with it.

The attempt did not cover a queue that has stood since a path's first sample (WRONG10), or other nodes' queues on a shared
medium, since those nodes do not keep silent (WRONG8).

**Test.** `ChangingLinkTest` is disabled, and `tests/cases/deadline-late-under-overload.sh` runs it. It counts the transmission
time of 300 bytes as delay, as the engine does.

## Evidence before probes

**The fix.** `VerifiedDelay` again caps the delay that deadlines use, but only where a queue could make a packet late, and a
probe is the last resort. A step or a plateau verifies a rise by itself, so most real rises are followed as quickly as before. The
probe is a silence without padding, and its test is one-sided. Two signs of other traffic suspend the cap for 10 s.
`DrainRateEstimator` and the sender's reference are unchanged.

| Wrong guess | What happened |
| --- | --- |
| A probe can wait until the reference has risen. | The gap behind foreign TCP grew from 0.6 to 1.0 s. It now starts while a blocked class waits for that. |
| Every gradual rise needs a probe. | 18 of 200 `lone-link` draws exceeded their gap, against 4. Plateaus remove most of those probes. |
| One probe that passes shows foreign traffic. | It also passes after a real step, and a later fall of the rate then made packets late. |
| A probe can judge a slow mesh behind foreign TCP. | The request and the answer each wait for a second there. Stalls show such a medium sooner. |
| Marks need no drain rate any more. | More seeds were late, and no gap was shorter. |

Reviewers (models) and a rerun of the relayed case then showed these faults in the first version.

| Fault | Cause | Fix |
| --- | --- | --- |
| Commands stopped for 20 s after a ramp of 36 ms in 30 s | The reference counted the ramp as jitter, which nothing could verify. | A plateau counts without a rise, and the recent minimum can request a probe. |
| Commands stopped for 1.3 to 5.5 s behind foreign TCP on a shared FIFO | Its sawtooth counted as jitter too, and each dip undid a probe. | Signs of other traffic lift the cap on jitter, and a probe's result lasts 10 s. |
| Group voice lost 1 to 6% after a rise of the jitter | Probes repeated, and each held all broadcasts. | The same, and `LinkProbe` lets voice use spare capacity. |
| Relayed group voice was late in a fifth of the seeds | A route's probe did not hold its first hop. Other paths resumed once the queue had drained, and refilled it. Two probes were compared as one. Two hops' harmless rises added up. | Each is corrected; the probe record has a number. |

Unicast voice could at first use the spare capacity too. On a 256 kbit/s mesh beside foreign TCP, its large frames then passed for signs of other
traffic, and 14 of 24 seeds had late voice, against 6. Ignoring those frames did not help, so a probe holds unicast voice unless the link delivers 400 kbit/s.

**Cost.** The wire has a new record and a bit. The table has the mean longest gap in commands, simulated.

| Case | Before | After |
| --- | --- | --- |
| 200 `lone-link` draws | 729 ms | 742 ms |
| Foreign TCP on LTE | 0.6 s | 0.7 s |
| Foreign TCP on a shared FIFO of 2 Mbit/s | 0.7 s | 1.2 s |
| Foreign TCP on a mesh of 1 Mbit/s | 1.8 s | 2.6 s |
| Jitter rises from 10 to 50 ms; group voice also loses 0.8%, against none | 0.4 s | 0.7 s |

[A later fix](hang82-foreign-bursts.md) shortens the gap on that FIFO to 1.1 s. The loss of group voice is MISS61.

**Open.** About 1.5% of the seeds of `ChangingLinkTest` fail, against 25%, and 4% of those with relayed group voice. Frames for other peers
can look like a stall, and a full buffer like a plateau. A relay does not hold its own frames for a route's probe. Other nodes' queues
(WRONG8) and a queue under a path's first samples (WRONG10) are not covered.

**Test.** `VerifiedDelayTest`, `LinkProbeTest`, `ChangingLinkShareTest`, `RelayedQueueTest`, `SmallRiseTest`, and the simulations
`timing-large-step` and `timing-rise-beside-bulk`.

## Stalls, plateaus and other senders

With [the airtime budget](../airtime-budget.md), 20 of the first 1,500 seeds of `ChangingLinkTest` still had a late packet, and so did 16 of the first 96 draws of `thin-mesh`. A trace of
each rise of the verified delay showed these causes. All figures are simulated.

| Cause | Fix |
| --- | --- |
| A stall of the link during a probe passed it. The result was kept for 10 s, and a later overload used it. | A result is kept for 1 s, unless the delay is still up once the stalled frames have arrived. |
| Two unrelated stalls within 10 s counted as other traffic. | The two signs must be within 3 s. |
| Between two probes, a load that matched the link's rate kept its queue level. | After a probe has drained a queue, only a low plateau counts. |
| A probe silences one node, so the queue of other nodes passed it. | While the link is contended, its frames are marked as backlogged, and such a frame is no evidence. |
| On a mesh of 411 kbit/s, the probes of 28 paths and their answers were 700 frames a second, and filled it by themselves. | A contended link requests no probe, and defers its answers to pings behind a long queue. |
| Without probes, nothing drained a queue of commands. | The budget limits first transmissions of commands on a contended link. Without that rule, the mean longest gap in `thin-mesh` was 1,076 ms instead of 742. |

A link is contended while commands or voice arrive on several paths, its queue has grown in more than one step, and the load has not fallen to half.

| Check | Before | After |
| --- | --- | --- |
| `ChangingLinkTest`, the 1,500 seeds of the diagnosis: seeds with a late packet | 20 | 10 |
| The same test, 3,500 fresh seeds | Not run. Earlier samples had 1.3 to 1.7%. | 34, or 1.0% |
| `OwnQueueTest`, 600 seeds with multicast voice; with relayed group voice | Not run. The second was about 4%. | 0; 2 |
| `thin-mesh`, 120 fresh draws: draws with a late packet; late packets | 23; 18,104 | 11; 16,695 |
| The same: commands; mean longest gap | 89.7%; 1,163 ms | 89.6%; 1,116 ms |
| WRONG110, 40 fresh seeds: seeds with a late packet; commands | 6; 43.6% | 0; 39.4% |
| HANG83, 8 fresh seeds: seeds with a late packet; commands | 4; 90.6% | 0; 99.1% |
| HANG84 with eight drones, 16 fresh seeds: seeds with a late packet; commands | 1; 15.7% | 2; 17.2% |
| `lone-link`, 200 draws: failed draws; commands | 9; 97.44% | 9; 97.44% |

The first version counted a route and its last hop as two senders. The end of one route then requested no probe, and its origin did not limit its commands: HANG84's eight drones got 7%, with gaps of 13 s.
The rows for `thin-mesh` and HANG83 precede that correction.

| Option that lost | What it gained | Why it lost |
| --- | --- | --- |
| No plateau rule | With the rule for stalls, 7 late seeds of 1,500 | 15 `lone-link` draws failed instead of 9. |
| A high plateau counts only after a jump. | 7 late seeds | 14 draws failed. Their delays are real ramps, and a probe verifies one 0.3 to 1 s later. Exempting loads below 32 kbit/s left 13. |
| A probe's result counts only if it lasts. | About as much as the 1 s memory | Another program's bursts look like stalls: `timing-foreign-bursts` fell from 85% to 81%. |
| A link of six nodes verifies nothing while its budget sees a queue. | 3 late draws of 96, and 93% of commands | After a real step to 120 ms among 13 nodes, commands stopped for 15 s, and for 13 s behind another program's TCP. No node's load fell far enough for a verdict. |
| The limit on commands applies to any long queue. | | `timing-foreign-bursts` fell from 82% to 61%. |
| A spoke is contended whenever its hub reports a load near the capacity. | Nothing: 7 late draws against 6 | |
| Acknowledgements of commands are deferred by 75 ms, or their copies yield to a short queue. | Under 0.5 points each | Within the noise |

**Open.**

- The fresh seeds of `ChangingLinkTest` gained far less than those of the diagnosis. Each rule that accepts a delay without a probe has a tail, and narrowing one moves little.
- One wrong verification lasts. The budget reads its queue against the verified delay, so it then sees none, and the queue stands until the load ends. That is why the late packets of `thin-mesh` hardly fell:
  a few draws have thousands. Five of the seven worst have group voice, and four have a buffer of 30 kB, which is level when full. Testing a verified rise again while several nodes send should bound this.
- Other peers' large frames still look like stalls to a path of the same sender. The sender would have to tell the receiver what its link has sent.
- The generated LTE traces fall to under 20 kbit/s for a moment. A probe's own frames then queue, and pass it. With video on an uplink that swings around 2 Mbit/s, 3 of 24 seeds have 38 to 219 late
  commands, with and without these changes. Each frame of a probe would have to wait for the acknowledgement of the last.

**Test.** `VerifiedDelayTest`, `AirtimeBudgetTest`, and the cases `overload-relayed-commands-late-on-thin-mesh` and `network-members-start-on-slow-mesh`.

## Idle gaps

[One rule](../verified-delay.md) has replaced the plateaus, the stalls and the signs of other traffic. `ChangingLinkTest` and `OwnQueueTest` are enabled, and the two tests that permitted a share of late seeds are gone.
That entry lists what is still open.
