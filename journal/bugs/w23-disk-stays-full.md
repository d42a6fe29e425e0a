# Nothing could be read on a disk that stayed full

**Found by.** A review of the manual (a model).

**How it showed.** Reads and acknowledgements got 507.

**Cause.** Another program took the reserve as soon as it was deleted.

**Fix.** The reserve is renamed to the log, which is then reused in place.

**Attempts and cost.** Each commit then needs a checkpoint. **Partly open:** without a reserve, or on a copy-on-write file
system, the store is still read-only. The read-only tests now use a copy-on-write volume.

**Test.** `BulkSpaceTest.InboxDrainsAndOutboxIsPurgedWhileAnotherProgramTakesAllFreedSpace`. The case
`store-full-disk-without-reserve` still fails.
