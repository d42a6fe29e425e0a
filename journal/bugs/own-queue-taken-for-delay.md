# Commands were late behind their own copies

**Found by** an independent tester (a model). When a 12 ms link fell to 200 kbit/s under only commands and voice, 1,207
of 1,487 commands were late, by up to 845 ms, until the run ended. The random engine test had shown the same in a few
seeds.

**Cause.** Urgent traffic under 32 kB/s counted as making no queue, and a pause allowed that rate. On a slower link its
queue stood through the pause, was confirmed as the link's delay, and extended the deadline.

**First fix, replaced.** While a path's delay is above its reference, `DrainRateEstimator` measures what it delivers. Frames above half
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

**Its cost.** Behind foreign TCP, 1 of 32 seeds has a gap of 4 s in commands; before, the longest in 8 seeds was 0.5 s. The
cause is not established.

**Not kept.** Limiting the first jitter estimate to three times the mean excess helped a little, but
`video-intra-refresh` then missed its floor.

**It missed broadcast voice.** No path counts a node's group frames, and they do not pause, so their queue still passes for
the link's delay: 160 of 1,486 commands were late at 150 kbit/s. Marking a path's frames until the group rate has
reached its minimum only halved the late seeds, and was not kept.

## Delay probes

An independent tester (a model) then showed late group voice behind a relay (WRONG59). A new property test with swinging
rates, `ChangingLinkTest`, had late packets in 530 of 2,000 seeds.

**The mechanism.** The reference rose unless a frame was marked, and the mark came from a guessed rate of one path. Every
guess has a thinner link, and no path's rate covers broadcasts or other peers.

**Fix.** The burden of proof is reversed. `VerifiedDelay` caps the base delay that deadlines use, and rises only by a
probe: a queue of the sender's drains during a silence and grows by padding, and a link's delay does neither. That needs no
rate, so `DrainRateEstimator` is gone. Jitter extends a deadline only up to twice the rise between successive frames,
because a queue builds up gradually. The earlier rule still decides when a rise has lasted, and still guards against other
nodes' queues.

RESULTS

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

**Open.** A path's first samples need no probe, so a queue that has stood since then still counts (WRONG10). Several peers'
acknowledgements and probes can keep a link of about 100 kbit/s busy through a silence. Other nodes do not keep silent, so
a shared medium relies on the pause alone (WRONG8). The random test also has late video from a keyframe allowance, which
its checker does not excuse. `ChangingLinkTest` counts the transmission time of 300 bytes as delay, as the engine does.

**Test.** `VerifiedDelayTest`, `OwnQueueTest` and `ChangingLinkTest`. `tests/cases/deadline-late-under-overload.sh` shows
what remains.
