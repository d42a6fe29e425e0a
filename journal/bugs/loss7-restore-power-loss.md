# A power loss after a restore lost the store

**Found by.** An independent tester (a model).

**How it showed.** After `cp` and a start, a power loss left an empty `store.db`, and 10 confirmed messages vanished unreported.

**Cause.** Only the log was synced at the start, and SQLite deletes the log of an empty database.

**Fix.** A writable start syncs the database, the payloads and the directory's ancestors. An empty database beside a log counts
as damage.

**Attempts and cost.** A few syncs for each start. The check for an empty database first fired during a store's creation, so it
also requires the payload file.

**Test.** `BulkTransferTest.RestoredStoreIsDurableBeforeItConfirmsAMessage`, `ReportsALogWhoseDatabaseIsEmptyUntilAPurge`; the
case `operator-restore-power-loss`.
