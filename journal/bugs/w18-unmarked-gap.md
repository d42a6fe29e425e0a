# The gap after a sender's loss was not always marked

**Found by.** A review of the manual (a model).

**How it showed.** No mark appeared if the receiver had evicted the stream or never seen it.

**Cause.** Only epochs in memory were compared.

**Fix.** Finished epochs count, and a sender that knows of a loss marks each stream that it no longer knows. A sender also
knows of a loss if its commit counter is ahead of its store. A receiver detects a wipe by the store id that starts each session.

**Attempts and cost.** Marking unknown streams for ever would give every new stream a false gap, so it
ends after 24 hours.

**Test.** `BulkStreamRecordTest.GapIsMarkedOnlyAfterALossHoweverManyStreamsThereAre`,
`BulkRebootTest.StreamThatThePeerNeverSawFollowsAGapAfterAWipeOrARestore`; the case `store-wipe-unmarked-new-stream`.

**After review** (a model). A read-only start hid the rollback (`store-read-only-start-hides-rollback`).

**Across a reboot (WRONG57).** The database records the creation times of itself and of an empty file that each start replaces. No copy keeps them, and a database that
is copied over the old one names a file that is gone, so a restored backup is detected. Change times were rejected, because `chown` would mark false gaps. The commit
counter also shows a wipe within one boot. The cost is three syncs of the directory at each start, and a gap mark after a store is moved to another disk across a reboot.
`BulkRebootTest.BackupThatIsRestoredAcrossARebootMarksTheGap`, `WipeBeforeTheFirstContactMarksTheGapWithinOneBoot` and `BulkRunMarkerTest` show it.

**Why the rest cannot be fixed.** Take a block-level image at time T, with the peer out of range. In one history the power fails at T. In another the node confirms a
message, and the image is written back. Both disks are then equal byte for byte, the reboot has erased the memory, and the peer has heard nothing since T. A mark in
the second is therefore a false gap after each power loss in the first. Likewise, a disk that is wiped across a reboot before any contact equals a new node's.

That argument did not cover a database that is deleted from a directory that remains. [The file `committed`](wrong97-pre-upgrade-backup.md) now shows it.

**Checked** by a second engineer (a model). `BulkUnverifiedTest.GapIsUnverifiedOnceAfterAPowerLossOrARestoredImage` builds both histories, and they differ in no byte that the sender reads. The same holds for an image after a
clean stop against a clean reboot, and for a whole directory from before the upgrade against the first start after it. The argument shows that `Kestrel-Gap` cannot be set. It does not show that the reader must be told nothing.

**Closed as a limit.** The first message of each stream after a reboot of the sender has `Kestrel-Gap-Unverified`, and that of a stream without any record has `Kestrel-Stream-Start`
([the marks](../unverified-answers.md)). The case `store-restore-unmarked-after-reboot` demands the first.

**Verdict** of an independent checker (a model): WRONG57 is a limit. An image and a directory from before the upgrade get `Kestrel-Gap-Unverified`, and a wipe or an image without the stream gets `Kestrel-Stream-Start`.
With real daemons, a reboot marked exactly the first later post. Six kills and stops, and an upgrade from ba2e32f within one boot, marked none. The mark cannot appear until the stream has another message.
