# `kestrel fleet` refused its own files with CRLF line endings

**Found by** an independent tester (a model). The message said that the file was not generated by the command, and one of its remedies gave every node a new key.

**Cause.** The generated header and text were compared byte by byte. **Fix.** Carriage returns are ignored in both comparisons.

**Test.** `FleetCommandTest.AcceptsItsOwnFilesWithCrlfLineEndings`.
