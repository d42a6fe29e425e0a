# A serial bridge's telemetry to a group left its port open

**Found by** an independent tester (a model). A guest delivered 10 of 10 commands.

**Cause.** No 16-byte datagram held a whole heartbeat.

**Fix.** Any packet to a command flow marks its source port. The first fix covered only the built-in ports, and a second
tester showed the same for the port of a `command` rule.

**Test.** `MembershipTest.TelemetryThatASerialBridgeCutsProtectsItsLocalPort` and
`WhatACommandRuleMatchesProtectsItsLocalPort`.
