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

**Open.** The random test's remaining seeds have several causes: a first jitter estimate that includes a queue (2 ms
late), a queue that other peers' frames share, a first round trip that was measured behind a queue, and a keyframe
allowance, which that checker does not excuse. A real fleet once delivered 1,676 late commands on its radios during a
stall of the emulator; that was not reproduced.

**Test.** `OwnQueueTest`. `tests/cases/deadline-late-under-overload.sh` shows what remains.
