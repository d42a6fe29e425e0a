# An earlier rule switched off a `command` rule's guard

**Found by** an independent tester (a model). A guest reached MAVLink over TCP.

**Cause.** The guard stopped at the first matching rule, as the classifier does.

**Fix.** Every `command` rule counts.

**Test.** `MembershipTest.AnEarlierRuleOfAnotherClassHidesNoCommandRule`.
