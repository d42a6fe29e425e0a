# A new lossy path's bulk stays at a tenth of the link for 2 s (MISS57)

**Found** in a simulation, while fixing [a false policer](false-policer.md).

**Cause.** When the first 24 frames of a path have no loss, its usual loss and the variance of that are 0. The radio's 10% then looks like an overload.

**Attempts.** Letting the variance assume one lost frame in each of the first three intervals passes the test. It was undone twice, because seed 3 of `air-fairness` fell just under its floor
for commands. Over 12 seeds that scenario does not change: 99.93% without it and 99.92% with it. The third time, the bulk on seed 2 of `wifi-fleet` fell from 4.7 to 1.8 Mbit/s, under its floor.
That scenario's bulk is also under the floor on other seeds without the change, for a reason that was not found, so the change was left out.

**Fix.** The margin counts the variance of the usual loss too, with one assumed loss among the frames that it is based on. That fades as the path ages, without a limit on the number of intervals.

**Test.** `OverloadDetectorStartTest`.

**Result.** Together with [MISS77's fix](post-waits-for-its-own-measurement.md), `fault-store-full` misses its bound on 1 of 200 seeds instead of 8. The cause on seed 93 was not examined.
