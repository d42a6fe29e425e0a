# A heartbeat in a large datagram never crossed the radio

**Found by** an independent tester (a model): 0 of 20 heartbeats that shared a 600-byte datagram with telemetry arrived
on an idle radio.

**Cause and fix.** The heartbeat made the datagram a command, which the radio cannot transmit in 80 ms. Now [a vehicle's
flow is `position`](../flow-classes.md), whose deadline follows the radio. The tester's case passes.

**Test.** `MavlinkDeadlineTest.HeartbeatInALargeDatagramCrossesARadio`.
