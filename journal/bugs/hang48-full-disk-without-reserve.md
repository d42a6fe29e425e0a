# A store on a disk that stayed full lost its log's space

**Found by.** An independent reviewer (a model).

**How it showed.** Reads and acknowledgements got 507 after a restore without the reserve file, and at times with a large reserve.

**Cause.** The log was truncated at a clean stop, and whenever a reserve seemed to fit. Another program then took the space.

**Fix.** The log is truncated only while the reserve exists, and the reserve shrinks in place. A clean stop leaves 1 MiB of
zeros as the log. A log that keeps its space is restarted by an empty commit after each checkpoint; before, one damaged frame
made SQLite replay the frames before it over newer pages.

**Attempts and cost.** 1 MiB more while the daemon is stopped, and two more syncs for each commit without a reserve.

**Test.** `BulkLogSpaceTest`; the cases `store-full-disk-without-reserve`, `store-full-disk-reserve-lost`.

**After review** (a model).
Each acknowledgement of a small keyed message adds a row before it frees a page, so the database had to
grow (`store-full-disk-keyed-inbox`). It now holds padding rows for all acknowledgements of its inbox, and deletes them as a full disk needs free pages.
Extending the free list instead would rewrite all of it through the log at each growth. Writing the key's row at the arrival would let one flipped bit discard
a message. The padding is at least 64 KB, and about doubles the disk space of an inbox of tiny messages. On btrfs, a new store's directory disables copy-on-write,
which also disables that file system's checksums for it. `BulkLogSpaceTest.InboxOfSmallKeyedMessagesDrainsOnAFullDisk` and the case, also with `--btrfs`, show it.

**What remains.** An acknowledgement must be durable, so it needs one block that can be written. There is none on a full file system that never overwrites
(ZFS, or btrfs after a snapshot), or on a disk that was full before the store had a log. A snapshot also holds the reserve, so releasing that frees nothing.
The case `store-full-disk-with-snapshot` shows it on btrfs.
