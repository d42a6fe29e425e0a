# A vehicle's telemetry became `command` for good

**Found by** an independent tester (a model), in two ways. A log download was then policed, and 17 to 44% of it arrived.

**Causes.** After a restart, the flow began with the autopilot's echo of the sticks or with a command to its camera, before any message had shown a vehicle. And in an unaligned
flow, a datagram from inside a payload looked like one whole command frame: several times an hour, and at 0.1% of the starts inside a frame.

**Fix.** An autopilot's first state removes the controllers that it would have excluded. A heartbeat does not, because a script may send one as component 1. A stream that cuts its
frames takes a datagram as the continuation of its partial frame wherever that parses. Controllers from before the first run of three frames are forgotten if bytes of no frame follow them.

**Cost.** The first datagrams of such a flow are still commands.

**A changed test.** `KeepsEstablishedFlowsDuringAFloodOfFlows` showed a flow's state by an autopilot's echo followed by its attitude, which is this bug. It uses another component now.

**Tests.** `FlowStartTest.VehicleFlowLeaves...`, `PayloadThatResemblesACommandFrame...` and `NoisyTelemetryStays...`.

**Cases.** `traffic-vehicle-flow-becomes-command-after-restart` and `traffic-serial-telemetry-becomes-command`.
