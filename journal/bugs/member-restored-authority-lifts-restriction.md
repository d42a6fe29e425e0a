# A restored authority lifted later command rules

**Found by** an independent tester (a model). After its next revocation, the drone accepted 50 of 50 commands of an
excluded pilot.

**Cause.** Only the newest policy's rules counted.

**Fix.** Rules merge by serial ([command-guard.md](../command-guard.md)). A second tester found that a repeated rule
kept its old serial, and that `policy apply` still said that merged rules were ignored.

**Test.** `CaCommandTest.ARestoredAuthorityLiftsNoRuleAndCanStillClearIt` and `ARepeatedRuleGetsALaterSerial`.
