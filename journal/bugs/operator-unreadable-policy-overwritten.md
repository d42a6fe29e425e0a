# An unreadable policy was overwritten

**Found by** an independent tester (a model). A confirmed revocation was gone for good, with no warning.

**Cause.** A read error counted as an empty file.

**Fix.** Such a file is never replaced, and raises an alert until it can be merged
([state-files.md](../state-files.md)).

**Test.** `StateFileTest.DoesNotReplaceAFileThatItCannotRead` and
`PolicyManagerTest.ReportsAnUnreadableFileUntilItCanBeRead`.
