# An unread file for the role counted as read after two renames

**Found by** an independent tester (a model). The outbox deleted its kept copy within 10 s of the sender's second rename, so the next post never got
the file.

**Cause.** The post looked for the file only under its sender's first and present names.

**Fix.** The ledger records every name of a peer. It becomes format 5, which version 0.3.0 cannot open.

**Tests.** `RoleOutboxTest.UnreadFileStaysKeptAfterItsSenderIsRenamedTwice`; `LedgerMigrationTest` kills the migration of formats 1, 3 and 4 at each
of the first seven syncs; the case `store-role-file-dropped-after-renames`.
