# A guest's authority cut our own vehicle off our groups

**Found by** an independent tester (a model). Voice between two engines fell from 50 to 0 of 50 packets.

**Cause.** Every node obeyed every exclusion in the link key.

**Fix.** An exclusion names its authority ([group-exclusion.md](../group-exclusion.md)).

**Test.** `RevocationTest.AGuestsAuthorityCutsNoNodeOfAnotherOffItsGroups`.
