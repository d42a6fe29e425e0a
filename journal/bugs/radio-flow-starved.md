# Light command flows starved the busiest one on a radio

**Found by** an independent tester (a model). Of seven flows with 26 Hz in all, at 30% loss, the 10 Hz flow lost half of its commands. One flow of 26 Hz lost none.

**Cause.** The lighter of two flows had strict priority, for its repeats too, and one flow's repeats fill a radio.

**Fix.** The lightest flows take turns, as long as their payload fits a quarter of the radio. Heavier ones still get only what those leave.

**Left.** Each flow plans its repeats alone, so packets of several flows that coincide get fewer. The test requires 95% for each flow, not 99.9%. When all seven flows sent within the same 100 ms, the worst got 87%. With real daemons, the busy flows got 94 to 97%.

**Test.** `ClassIsolationTest.LightCommandFlowsShareALossyRadio`. The case `command-flows-share-radio` shows what is left.

**Failed attempt.** In the case, 0.36% of all commands miss (32 seeds). Giving the next frame to the packet with the fewest copies made that 0.55%, because the oldest then lose their last
chances. Ranking by the copies that a packet would end with, less those known to be lost, gave 0.28 to 0.36%, which is within the noise. Neither was kept.

**Arithmetic.** A frame of 41 bytes takes 5.2 ms, so a command's window of 50 ms holds 9.6. Two flows' commands that coincide get 4.8 each and miss 0.3^4.8 = 0.3%; three miss 2%.
No order of copies changes that. Parity across flows, which the wire format lacks, would give about 0.04% for two, and 0.4% for three.
