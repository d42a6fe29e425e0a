# A limit on roles in a drone's own `ca.crt` let anyone command it

**Found by** an independent tester (a model). It accepted 50 of 50 commands of a crew.

**Cause.** The limit made the drone itself a guest, which has no guard.

**Fix.** A node keeps the role that its own certificate was signed with.

**Test.** `CaCommandTest.ALimitOnTheRolesOfTheOwnAuthorityLeavesADroneADrone`.
