# A cloned node was reported as bad links

**Found by** an independent tester (a model). Each copy got half of the commands, and the post logged ten restarts a
second.

**Cause.** Every change of incarnation counted as a restart.

**Fix.** A node never returns to an incarnation, so a return raises an alert for 60 s. The peers still alternate,
because nothing tells them which copy is meant.

**Test.** `IdentityConflictTest.AClonedNodeIsToldFromOneThatRestarts`.
