# A `kestrel send` that ran through the upgrade never ended

**Found by** an independent tester (a model): the command of 0.1.0 kept waiting for replies.

**Cause.** The daemon confirmed its requests and then [deleted them](upgrade-file-streams.md), since files no longer use the store.

**Fix.** A post to one of the old streams gets 400, which ends the command with the remedy.

**Test.** `WaitFilesTest.RefusesOnlyTheStreamsThatVersion01Reserved`.
