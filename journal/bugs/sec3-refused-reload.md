# A refused reload kept a revoked peer trusted, with no alert

**Found by.** An independent tester (a model).

**How it showed.** A file that removed a peer and also changed `control_socket` was refused whole. Only the log said so.

**Cause.** A key that needs a restart failed the whole reload, and the status knew nothing of reloads.

**Fix.** Such a key keeps its value and the rest is applied. Both a deferred key and a file that is refused as invalid are alerts
until the next good reload or the restart.

**Attempts and cost.** The alert omits the parser's message, because that can quote the file and the dashboard has no
authentication. An invalid file still revokes nothing: applying half of a file that cannot be parsed could as well remove the
pilot.

**Test.** `KestreldPairTest.RevokesAPeerInAReloadThatAlsoNeedsARestart` and `RefusesABadReloadAndAppliesAGoodOne`; the case
`data-refused-reload`.
