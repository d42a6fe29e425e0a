# An unreleased fix locked a post out at the upgrade

**Found by** an independent tester (a model). With overlapping rules of 0.3.0, 0 of 25 of its commands arrived, and one
drone obeyed nobody.

**Cause.** The new precedence applied to stored rules, and a `[]` set tied with `*`.

**Fix.** Such rules keep their effect, and the drone raises an alert until the narrowest is signed again. A set counts
as a literal character ([command-guard.md](../command-guard.md)).

**Test.** `TrustStoreTest.LegacyRulesStayUnitedUntilTheNarrowestIsSignedAgain`.
