# Light command flows starved the busiest one on a radio

**Found by** an independent tester (a model). Of seven flows with 26 Hz in all, at 30% loss, the 10 Hz flow lost half of its commands. One flow of 26 Hz lost none.

**Cause.** The lighter of two flows had strict priority, for its repeats too, and one flow's repeats fill a radio.

**Fix.** The lightest flows take turns, as long as their payload fits a quarter of the radio. Heavier ones still get only what those leave.

**Left.** Each flow plans its repeats alone, so packets of several flows that coincide get fewer. The test requires 95% for each flow, not 99.9%. When all seven flows sent within the same 100 ms, the worst got 87%. With real daemons, the busy flows got 94 to 97%.

**Test.** `ClassIsolationTest.LightCommandFlowsShareALossyRadio`. The case `command-flows-share-radio` shows what is left.
