# A serial bridge's telemetry to a group left its port open

**Found by** an independent tester (a model). A guest delivered 10 of 10 commands.

**Cause.** No 16-byte datagram held a whole heartbeat.

**Fix.** Any packet that may be MAVLink marks its source port.

**Test.** `MembershipTest.TelemetryThatASerialBridgeCutsProtectsItsLocalPort`.
