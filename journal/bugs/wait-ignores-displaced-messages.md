# `kestrel wait --bulk NAME` ignored messages that are listed under another form of the name

**Found by** an independent tester (a model), by reading. The command would exit with 0 while messages waited under `/post` or `NAME~1`.

**Cause.** It compared the listed name exactly.

**Fix.** Both forms count for the name.

**Tests.** `DaemonCommandTest.WaitCountsTheMessagesForAFormerKeyOfTheName`.
