# Wider `roles` of an authority left its nodes guests

**Found by** an independent tester (a model). After a reload, a drone still refused 50 of 50 commands of the other
agency's pilot.

**Cause.** The registry kept the certificate with its role replaced by guest, and checked that copy again.

**Fix.** A reload parses a guest's certificate again.

**Test.** `RevocationTest.WiderRolesOfAnAuthorityApplyToItsKnownNodesAtAReload`.
