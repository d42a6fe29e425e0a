# A healthy standby post was unused just after a connection

**Found by** an independent tester (a model): commands stopped for 1.1 s when a post failed soon after it connected.

**Cause.** [The fix for flapping](wrong32-standby-flaps.md) let no class move in the first 1.5 s of a connection.

**Fix.** A failure of the post ends that time.

**Test.** `StandbyTest.LeavesAPostThatFailsJustAfterItsConnection`.
