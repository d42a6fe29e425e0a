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
| The rate falls to 60 to 160 kbit/s for each flow | 80 of 400 | 1 of 1,000 |
| A new path starts under overload | 13 of 400 | 3 of 1,000 |
| The random engine test | 11 of 2,000 | 9 of 2,000 |

**Cost.** A real rise is confirmed a little later. On 200 draws each, the worst pair's commands fell by 0.07 points on
`lone-link` and 0.16 on `link-pair`, and 6 `lone-link` draws missed a bound instead of 4.

**Not kept.** Limiting the first jitter estimate to three times the mean excess gave 1 of 1,000 in the second row, but
`video-intra-refresh` then missed its floor.

**Open.** The random test's remaining seeds have several causes: a first jitter estimate that includes a queue (2 ms
late), a queue that other peers' frames share, a first round trip that was measured behind a queue, and a keyframe
allowance, which that checker does not excuse. A real fleet once delivered 1,676 late commands on its radios during a
stall of the emulator; that was not reproduced.

**Test.** `OwnQueueTest`. `KESTREL_SEED_COUNT=1000` shows the remaining seeds.
