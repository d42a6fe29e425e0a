# A guest commanded the autopilot after each restart

**Found by** an independent tester (a model). Up to 36 commands arrived, and up to 177 while the ground station was
absent.

**Cause.** The ports were only in memory, and telemetry that waited for a look-up was not seen.

**Fix.** The ports are stored, and learned before the look-up. See [command-guard.md](../command-guard.md) for the cost.

**Test.** `MembershipTest.AutopilotsPortStaysGuardedThroughAPauseAndARestart` and
`DroneWithoutStoredPortsGuardsAllUdpUntilItCanHaveSeenAHeartbeat`.
