# A deleted store confirmed messages

**Found by.** An independent tester (a model).

**How it showed.** After its directory was deleted, a post got 201 and a restart lost it.

**Cause.** Commits went to unlinked files.

**Fix.** Each commit compares the files' inodes before it is confirmed.

**Attempts and cost.** Three `stat` calls for each commit.

**Test.** `BulkServiceTest.ConfirmsNothingToDeletedFilesAndReportsTheLoss`; the case `data-deleted-store`.
