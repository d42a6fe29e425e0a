# Renaming a peer at the receiver delivered its files twice

**Found by** an independent tester (a model).

**How it showed.** After a rename, outbox files whose confirmation was lost arrived again, a rerun of `kestrel send` sent everything, and the unfinished file stayed for good.

**Cause.** The ledger and the unfinished files were kept under the configured name.

**Fix.** The ledger maps names and keys to storage names with the bulk store's `PeerNames`, in a table of its own, because the two can be lost separately.
The inbox reads the peers from the channel that carries the requests, so no request meets a stale list.

**Failed attempt.** The ledger at first did not tell `PeerNames` which names have entries, so a spare that took a node's name got an empty record, as a reviewer showed.

**Cost.** Ledger format 3. An existing ledger is opened at the start, to record the keys. A rename in the same restart as the upgrade is not recognized.

**Test.** `LedgerIdentityTest.EntriesAndUnfinishedFilesFollowTheKeyThroughRenames`.
