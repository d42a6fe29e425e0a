# After a restart, the guard forgot its lowest port first

**Found by** an independent tester (a model). A guest then commanded the autopilot's fixed port. No release had this.

**Cause.** The ports were stored in numerical order, and restored as fresh.

**Fix.** They are stored in the order of their use, and restored as idle.

**Test.** `MembershipTest.ARestartKeepsTheOrderInWhichIdlePortsAreForgotten`.
