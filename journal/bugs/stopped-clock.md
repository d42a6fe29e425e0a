# A clock that stopped ended all traffic, or made packets late

**Found by** an independent tester (a model), from reading, and reproduced in virtual time. The clock of a paused
virtual machine stands still.

**Cause.** The bounds on the clock offset follow only drift. After a stop of over 20 s, the peer rejected every frame as
too old, for hours. At the stopped node, the causal bound understated each age by the length of the stop.

**Fix.** A delay sample that makes the round trip negative proves that a clock has stopped or jumped. The connection
then drops every frame, and the node draws a new incarnation, so that both ends measure again.

**Left.** A stop shorter than the round trip plus 10 ms cannot be seen. Frames that waited outside the machine during
the stop look fresh until a later one arrives.

**Test.** `IncarnationTest.ClockThatStopsCausesNoBlackoutAndNoLatePacket`, for stops of 100 ms to an hour.
