# Lossless links showed 4 to 7% loss

**Found** by an independent tester (a model). Two idle nodes showed that loss in `kestrel status` and on the dashboard.

**Cause.** The status reported the planner's estimate, which starts from a prior of 30% and forgets it slowly on an idle path.

**Fix.** The status reports the share of lost frames, without the prior. The planner is unchanged.

**Test.** `PathStatusTest.IdlePathThatHasLostNoFrameReportsNoLoss`.
