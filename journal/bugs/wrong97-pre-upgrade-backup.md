# A restored backup of 0.1.0 left no gap mark

**Found by.** An independent reviewer (a model).

**How it showed.** A confirmed message was lost with the restore, and the stream's next one had no `Kestrel-Gap`.

**Cause.** A database of format 1 has no commit number and names no run file, so each restore of one passed for the first upgrade.

**Fix.** The empty file `committed` is created after the first commit. Beside it, or with a commit counter, a database of format 1 is a restored copy. A missing database is a wipe.

**Attempts and cost.** The run file cannot serve, because it precedes the commit, and an interrupted upgrade would mark false gaps. A second upgrade after a return to 0.1.0 marks a gap on each stream.
A backup that replaces the whole directory across a reboot leaves what the first upgrade found, and so falls under [the argument for images](w18-unmarked-gap.md).

**Test.** `BulkLossEvidenceTest.BackupFromBeforeTheUpgradeMarksTheGap`, `DeletedDatabaseMarksTheGapBeforeTheFirstContact`; the case `store-restore-of-pre-upgrade-backup-unmarked`, which
uses the checked-in store of format 1.
