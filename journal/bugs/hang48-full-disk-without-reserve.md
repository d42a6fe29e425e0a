# A store on a disk that stayed full lost its log's space

**Found by.** An independent reviewer (a model).

**How it showed.** Reads and acknowledgements got 507 after a restore without the reserve file, and at times with a large reserve.

**Cause.** The log was truncated at a clean stop, and whenever a reserve seemed to fit. Another program then took the space.

**Fix.** The log is truncated only while the reserve exists, and the reserve shrinks in place. A clean stop leaves 1 MiB of
zeros as the log. A log that keeps its space is restarted by an empty commit after each checkpoint; before, one damaged frame
made SQLite replay the frames before it over newer pages.

**Attempts and cost.** 1 MiB more while the daemon is stopped, and two more syncs for each commit without a reserve.
**Partly open:** a full copy-on-write file system cannot store an acknowledgement at all, and neither can a disk that was
full before the store had a log or a reserve.

**Test.** `BulkLogSpaceTest`; the cases `store-full-disk-without-reserve`, `store-full-disk-reserve-lost`.

**After review** (a model). **Open:** each acknowledgement of a small keyed message adds a row before it frees a page, so the database cannot
grow if no freed block returns to the daemon (`store-full-disk-keyed-inbox`). Leaving out the row would allow repeats; it needs preallocated pages.
