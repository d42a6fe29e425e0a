# `kestrel send` skipped a restored version

**Found by** an independent tester (a model): after sending A and B, a send of the restored A reported `already_delivered`, and the peer kept B.

**Cause.** [The fix for hard links](wrong23-hard-link-duplicates.md) took the change time out of the ids of commands too, so the ledger recognized every earlier version.

**Fix.** The id of a command's file has the change time again.

**Test.** `SourceChangeTest.SendsARestoredVersionAgain`.
