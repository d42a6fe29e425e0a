# An autopilot's echo of the sticks made its log download lose 83%

**Found by.** An independent tester (a model). Version 0.1.0 did not have it.

**How it showed.** After one `MANUAL_CONTROL` in a vehicle's own telemetry, its whole downlink was policed to 400 kbit/s on an
idle mesh.

**Cause.** Any control message moved a flow to the command class for good.

**Fix.** A control message from the autopilot of a vehicle in that flow is an echo. One from a companion computer still counts.

**Test.** `MavlinkFlowTest.IgnoresAnAutopilotsEchoOfTheSticks`; the case `overload-vehicle-flow-policed-as-command`.
