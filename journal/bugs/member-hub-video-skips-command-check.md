# A guest commanded a drone through a post that passes on video

**Found by** an independent tester (a model). The autopilot got 150 of 150 commands that were sent to a group.

**Cause.** The hub's path had a weaker check of its own.

**Fix.** The one function that writes to the host calls the guard ([command-guard.md](../command-guard.md)).

**Test.** `MembershipTest.APostThatPassesOnGroupVideoLendsItsRoleToNobody`.
