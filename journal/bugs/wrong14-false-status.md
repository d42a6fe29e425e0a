# Several status values were false

**Found by.** An independent tester (a model), by reading and by use.

**How it showed.** Video sent into an outage counted as acknowledged. A dead peer with an idle route stayed connected. A one-way
failure read as lost contact. Relays dropped frames uncounted. Frozen streams showed `ok`. `send --json` had no `wait_reason` in
an outage. `doctor` missed `ip_forward = 0` and failed a standby address.

**Cause.** Each value was inferred from something near it, and not measured.

**Fix.** Each has its own counter or state. `FleetMonitor` derives contact and stream state from samples of the counters, at both
ends of a stream.

**Attempts and cost.** The first fix sent summaries between nodes, so that a post could name a drone's reason. The receiver can
see that a stream has stopped without them, so they were removed.

**Test.** `tests/engine/measured_status_test.cpp`, `tests/fleet/monitoring_test.cpp`,
`DaemonCommandTest.DoctorAcceptsStandbyAddressAndLan` and `DoctorFindsDisabledForwardingAndIgnoredRoutes`.
