# Nothing could be read on a disk that stayed full

**Found by.** A review of the manual (a model).

**How it showed.** Reads and acknowledgements got 507.

**Cause.** Another program took the reserve as soon as it was deleted.

**Fix.** The reserve is renamed to the log, which is then reused in place.

**Attempts and cost.** Each commit then needs a checkpoint. The read-only tests now use a copy-on-write volume. The rest is
[HANG48](hang48-full-disk-without-reserve.md).

**Test.** `BulkSpaceTest.InboxDrainsAndOutboxIsPurgedWhileAnotherProgramTakesAllFreedSpace`.
