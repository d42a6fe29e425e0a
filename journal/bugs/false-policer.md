# Bursts of radio loss passed for a policer

**Found** while fixing [LOSS18](loss18-fec-bulk-stalls.md). After bursts of 60% loss, bulk stayed at 0.4 of 50 Mbit/s for a minute. An independent tester (a model) had once seen bulk nearly stop for 20 s on a live mesh with bursts of loss, and had guessed at this cause. That run could not be repeated, so the link is not proven.

**Cause.** The detector compares the loss of a burst's first frame with that of the later ones, over seconds. A sender's bursts grow with its loss, so the later frames are lost more often even where loss is independent (Simpson's paradox). Once a policer was assumed, each further burst lowered its rate, and the ceiling took 35 s to double.

**Fix.** A policer is assumed only if the difference also shows within intervals of 50 ms. A fall of the policed rate that no second overload confirms is undone within seconds. Over 12 simulated seeds, bulk under `fec` rose from 2.7 to 24.8 Mbit/s, and the worst seed from 0.27 to 3.2.

A new path whose first 24 frames had no loss also took 10% of radio loss for an overload, and bulk stayed at a tenth of the link for 2 s. That is [MISS57](miss57-new-path-loss.md).

**Failed attempt.** A quickly rising ceiling after every unconfirmed overload, the first included, gave 19 Mbit/s, and cost `air-policer` 9 points of video.

**Second fix (MISS33).** The test is statistical, and still erred once in some runs. Every later burst then counted as the same policer, lowered its rate and renewed its 60 s, down to 0.25 of 20 Mbit/s. Now only the detector can lower a known policer's rate much. A first detection far below the overloads just before it is unconfirmed too, because a policer passes the same rate each time. Of 48 seeds, the worst rose from 0.23 to 3.6 Mbit/s, against a mean of 4.4. Without the second rule it was 0.41. `air-policer` did not change.

**Left.** A false detection before the rate has fallen still limits bulk to that overload's rate for up to 60 s.

**Cost.** Twenty senders behind one policer offer it 3% more.

**Tests.** `CodedBulkTest.ArrivesAfterBurstsOfLoss` and `ElasticPacerTest.OneFalsePolicerAmongBurstsOfLossLeavesNoCeiling`.
