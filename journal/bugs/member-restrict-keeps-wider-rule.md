# A narrower command rule had no effect

**Found by** an independent tester (a model). A drone accepted 50 of 50 commands from a pilot that its own rule omitted.

**Cause.** The sources of all matching rules were united.

**Fix.** The most specific rule applies, and `ca restrict` warns when one replaces another. See
[command-guard.md](../command-guard.md) for the cost.

**Test.** `TrustStoreTest.TheMostSpecificRuleAppliesAndTiesIntersect` and
`CaCommandTest.RestrictWarnsOfARuleThatReplacesAnotherOrLeavesNobody`.
