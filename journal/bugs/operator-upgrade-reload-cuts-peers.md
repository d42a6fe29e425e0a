# The first certificates cut a reloaded vehicle off the others

**Found by** an independent tester (a model). 0 of 250 commands reached a drone that had not reloaded yet.

**Cause.** The run of `kestrel fleet` that first issued certificates also dropped the vehicles' `[[peer]]` tables.

**Fix.** That run keeps the tables of a fleet that exists, and says to run the command again after the deployment.

**Test.** `FleetCertificateTest.TheRunThatAddsCertificatesToAFleetKeepsItsTables`.
