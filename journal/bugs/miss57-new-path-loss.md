# A new lossy path's bulk stayed at a tenth of the link for 2 s (MISS57)

**Found** in a simulation, while fixing [a false policer](false-policer.md).

**Cause.** When the first 24 frames of a path had no loss, its usual loss and the variance of that were 0. The radio's 10% then looked like an overload.

**Fix.** In the first three intervals, the variance assumes one lost frame in each.

The same change was undone twice, because seed 3 of `air-fairness` then fell just under its floor for commands.

**Test.** `OverloadDetectorStartTest`, which the case `overload-new-path-loss-slows-bulk` runs.
