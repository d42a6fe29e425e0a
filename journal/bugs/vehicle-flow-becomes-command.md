# A vehicle's telemetry became `command` for good

**Found by** an independent tester (a model), in two ways. A log download was then policed, and 17 to 44% of it arrived.

**Causes.** After a restart, the flow began with the autopilot's echo of the sticks or with a command to its camera, before any message had shown a vehicle. And in an unaligned
flow, a datagram from inside a payload looked like one whole command frame: several times an hour, and at 0.1% of the starts inside a frame.

**Fix.** State that only an autopilot sends, such as `ATTITUDE`, removes the controllers that it would have excluded. A stream that cuts its
frames takes a datagram as the continuation of its partial frame wherever that parses. Controllers from before the first run of three frames are forgotten if bytes of no frame follow them.

**A regression.** At first any state did that. A reviewer (a model) showed that one `TIMESYNC` of a script with component id 1 then demoted its setpoints
(`traffic-offboard-script-loses-command-class`, `ScriptWithTheAutopilotsComponentIdKeepsTheCommandClass`).

**Cost.** The first datagrams of such a flow are still commands.

**A changed test.** `KeepsEstablishedFlowsDuringAFloodOfFlows` showed a flow's state by an autopilot's echo followed by its attitude, which is this bug. It uses another component now.

**Tests.** `FlowStartTest.VehicleFlowLeaves...`, `PayloadThatResemblesACommandFrame...` and `NoisyTelemetryStays...`.

**Cases.** `traffic-vehicle-flow-becomes-command-after-restart` and `traffic-serial-telemetry-becomes-command`.
