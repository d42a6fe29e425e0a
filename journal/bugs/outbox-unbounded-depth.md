# Two scans of the outbox had no limit of depth

**Found by** a review of the code (a model).

**Cause.** The search for a file outside the peers' directories recursed without limit, with two descriptors and stack for each level. So did the scan of
a peer's directory below names that start with `.kestrel-sent-`, which skipped the check of the name's length.

**Fix.** Both stop at the longest name that can be sent, and report the directory.

**Tests.** `WaitFilesTest.StopsTheSearchForAnUnaddressedFileAtTheLongestName`, `DirectoryNameTest.ScanStopsAtTheLongestNameInDirectoriesWithTheStagedPrefix`.
