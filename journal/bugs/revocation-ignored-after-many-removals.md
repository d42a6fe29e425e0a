# Groups ignore a revocation after 64 exclusions

**Found** by an independent tester (a model), in an audit of 20 minutes on 12 daemons (e72022e). From the 58th revocation on, members delivered the group positions of
every revoked guest, often until it was switched off 10 s later: 2,493 packets. Shorter audits have too few revocations to show it.

**Cause.** The link key lists at most 64 excluded nodes, and the fleet had also removed several peers. A member tests a group packet's origin against that list alone.

**Test.** The case `group-revocation-ignored-after-many-removals` removes 64 peers before one revocation. 40 of the next 50 positions arrived, and none without the removals.
