# A full store could not migrate

**Found by.** An independent tester (a model).

**How it showed.** With 316,000 expired messages the store stayed read-only.

**Cause.** The migration built an index of them.

**Fix.** There is no such index; a retry sorts in passes.

**Attempts and cost.** A retry scans the table once for each 65,536 messages.

**Test.** `BulkMigrationTest.NeedsNoSpaceForEachMessage`; the case of this name.
