# Groups ignore a revocation after 64 exclusions

**Found** by an independent tester (a model), in an audit of 20 minutes on 12 daemons (e72022e). From the 58th revocation on, members delivered the group positions of
every revoked guest, often until it was switched off 10 s later: 2,493 packets. Shorter audits have too few revocations to show it.

**Cause.** The link key lists at most 64 excluded nodes, and the fleet had also removed several peers. A member tests a group packet's origin against that list alone.

**Fix.** A node also excludes every node that it has itself removed or knows as revoked, whether or not the key names it. With a full list, each node draws a key of its own when
it learns of the revocation, so the newest key never reaches the revoked node. Revocations that precede a node's first group were also cut at 64, and are now all kept.

**That was not enough.** The tester's next audit had 1 violation in the first 64 revocations and 390 in the next 57. A member that was not the guest's peer has no record of
its own. The key's list is therefore in order of age, and a new exclusion evicts the oldest, whose node has long had no valid key.

**Test.** `KeyRingTest.ExcludesMoreNodesThanAKeyCanName`. The case `group-revocation-ignored-after-many-removals` removes 64 peers before one revocation. 40 of the next 50 positions arrived, and none without the removals.
