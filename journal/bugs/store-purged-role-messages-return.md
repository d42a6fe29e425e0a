# Messages that were purged at the second post came back

**Found by** an independent tester (a model), in the first version of the fix for skips. After a failover, a purge of the inbox made the sender post
the messages again.

**Cause.** Every skip of a message that another post had committed was undone, also the carrier's own purge.

**Fix.** Only a skip from before the session is undone. A purge while the sender is away still returns the message once, marked, because the post's
report is the same. No release had this bug.

**Tests.** `BulkRoleTest.PurgeAtTheNextPostExpiresTheMessage`; the case `store-purged-role-messages-return`.
