# Files that were kept below a removed peer's directory stayed for good (MISS79)

**Found by** an independent tester (a model). `OUTBOX/PEER` was a mount of its own. After the peer's removal and a restart, its kept files were neither counted, evicted nor deleted.

**Cause.** Only the scan of a configured peer's directory found the keep directories below it.

**Fix.** A directory that is no peer's is searched for them once, when the daemon first sees it. A search at each scan would read a large stray tree every 10 s. A disk that is mounted there later is therefore found only at the next start.

**Tests.** `KeptFilesTest.DeletesTheFilesBelowTheDirectoryOfARemovedPeerAfterARestart`; the case `files-kept-for-removed-peer-stay`.
