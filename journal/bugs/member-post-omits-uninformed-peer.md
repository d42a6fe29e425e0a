# A restarted post said that every peer had another agency's policy

**Found by** an independent tester (a model). The uninformed drone was switched off.

**Cause.** A peer that had not been heard counted as one that does not trust that agency.

**Fix.** It counts as lacking every policy.

**Test.** `MembershipTest.APeerThatHasNotBeenHeardLacksAnotherAuthoritysPolicy`.
