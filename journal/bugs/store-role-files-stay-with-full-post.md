# Files for the role never left a post with a full inbox

**Found by** an independent tester (a model). With a new file every 10 s, 0 of 10 reached a post in 100 s. A large file also stayed at a nearly full
post while small ones fitted.

**Cause.** Any reply counted as progress, also the deferral of each new file.

**Fix.** The sender times each deferred file, and asks for another post after 30 s ([The choice of the post](../role-carrier.md)).

**Tests.** `RoleOutboxTest.LargeFileThatDoesNotFitBlocksThePostWhileSmallFilesArrive`,
`RoleChannelTest.PostThatBlocksOneFileIsReplacedAlthoughItAnswers`; the case `store-role-files-stay-with-full-post`.
