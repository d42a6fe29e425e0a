# A post waited for a measurement that its wait prevented (MISS77)

**Found by** a comparison with 0.1.0 on real daemons (a model). Bulk in `pair-clear` had fallen from about 60 to 51 Mbit/s.

**Cause.** Above 2 MiB of backlog, [a post waits](loss10-admitted-messages-expire.md) for the first measurement of the rate, for as long as the channel has output. A measurement needs one second of unbroken backlog, and
2 MiB last 0.3 s at that rate. Each wait ended when the channel ran dry, which restarted the measurement, so the rate stayed unknown. The simulator hid it, because its client does not wait before the admission.

**Fix.** What the channel has carried in about the last 3 s does not count toward the 2 MiB. A fast channel thus gets a backlog that outlasts a measurement, and a radio's limit grows by about 24 kB.

**Options.** Without the wait, bulk reached 57.3 to 57.6 Mbit/s, but a radio would confirm more than it can carry. Summing the backlogged time in the engine was rejected on paper: acknowledgements lag by a round trip,
so the bytes of short periods say little, and every rate sample of every scenario would change.

**Result.** `kestrel-lab run scenarios/pair-clear.toml`, three alternating runs of each on three cores of a saturated host:

| | Bulk, Mbit/s | Confirmed of 1,144 |
| --- | --- | --- |
| ba2e32f | 49.6, 51.2, 52.2 | 715, 736, 752 |
| Fixed | 57.4, 56.7, 56.3 | All |

The simulator gives 57.6 Mbit/s, with the mesh 90% busy. The rest of the way to 60 is therefore in the congestion control, and not in the store.

**Why it waited.** It moved seed 1 of `fault-store-full` into the slow start of [a new lossy path](miss57-new-path-loss.md), at 3.9 Mbit/s against a bound of 4.5. Over 200 seeds that scenario does not change:
at least 8 fail with and without the fix, and the median is 5.7 Mbit/s with it and 5.6 without. That bug was fixed first.

**Test.** The case `bulk-posts-wait-on-fast-links`. `BulkLifetimeTest.WaitingPostsLetAFastChannelBeMeasured` has a client whose posts take time: one without any delay passed without the fix.
