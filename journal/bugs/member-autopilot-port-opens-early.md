# An autopilot's port opened 30 s after its last telemetry

**Found by** an independent tester (a model). A guest delivered 50 of 50 commands after a pause of 35 s.

**Cause.** The port's time was refreshed only every 30 s, and its minute counted from then.

**Fix.** A port has no timeout ([command-guard.md](../command-guard.md)).

**Test.** `MembershipTest.AutopilotsPortStaysGuardedThroughAPauseAndARestart`.
