# Changes at the authority silently changed who may command

**Found by** an independent tester (a model). A renamed drone lost its rule, and a replaced authority readmitted a
revoked pilot. `ca revoke NAME` also revoked a healthy node that had once had the name.

**Cause.** Rules name nodes by name, a lost authority's policy is lost with it, and a revocation covered every key that
was ever signed for the name.

**Fix.** `ca revoke NAME` leaves a key whose latest certificate has another name, and says so. For the other two only
the operator knows the intent: whether a rule belongs to the name or the vehicle, and whether the old authority's policy
can be trusted. `kestrel fleet` and `ca sign` warn of them.

**Test.** `FleetCertificateTest.WarnsThatARenameOrANewAuthorityChangesWhoMayCommand` and
`CaCommandTest.RevokingANameLeavesANodeThatHasBeenRenamed`.

**Not listed as open.** Both need an operator who skips a step of the manual: to correct the rules at a rename, or to remove a
revoked vehicle from the fleet file. With the pilot removed from that file, the drone accepted none of its commands after the
authority's replacement (one run). A new authority still starts without command rules, as the warning says.
