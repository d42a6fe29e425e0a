# MAVLink events and TAK chat were lost on a satellite, and counted as acknowledged

**Found by** an independent tester (a model): at 10% loss, 177 of 200 `COMMAND_ACK` and 55 of 60 chat messages arrived
beside state or tracks, and the sender reported no drop.

**Cause.** With a deadline of 2 s, such a packet was resent only after a round trip. The receiver had by then given it
up, to deliver the state behind it within 500 ms. It acknowledged the resend and dropped it without counting it.

**Fix.** A vehicle's events have the class's deadline, so their repeats leave within it. TAK alerts and chat travel in a
flow of their own. A packet that arrives after it was given up counts as `late`, and as `discarded_by_peer` at the
sender.

**Tests.** `MavlinkDeadlineTest.EventsBesideStateSurviveALossySatellite`,
`MavlinkDeadlineTest.TransferThatArrivesAfterTheStateBehindItCountsAsDiscarded` and
`SlowPathTest.ChatBesideTracksSurvivesALossySatellite`.
