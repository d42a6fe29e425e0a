# A healthy stream was called too fast for its links

**Found** by an independent tester (a model). For 8 s a post showed a flowing stream of 3.6 Mbit/s, a usable rate of 24 Mbit/s, and the advice to lower the bit rate.

**Cause.** The summary had the cause of the last shed frame, from before the links' rate was measured, beside current figures.

**Fix.** A flowing stream whose usable rate covers it reports no such cause.

**Test.** `SummaryTest.FlowingStreamIsTooFastOnlyAboveItsUsableRate`.
