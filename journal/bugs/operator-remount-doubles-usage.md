# A disk that was mounted again doubled the metered total

**Found** by an independent tester (a model). After 3 s without the state disk, 5.95 MB read as 11.9 MB. No release had this bug: it came with the merging of state files that appear late.

**Cause.** Each load added the engine's counters, which have all bytes since the start, to a file that this run had already written.

**Fix.** The first line of the file names the run that wrote it, and a run does not load its own file.

**Test.** `UsageFileTest.OwnFileThatReturnsIsNotAddedAgain`.
