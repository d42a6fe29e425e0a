# A retry of many streams to a post and to the role stopped all bulk

**Found by** an independent tester (a model). With 520 streams each, the post reset the session each second, and 0 of 2,080 messages arrived.

**Cause.** A session announces two outboxes of up to 1,280 epochs, and the inbox took 2,048 empty ones.

**Fix.** It takes 4,096.

**Tests.** `BulkRoleTest.RetryOfManyStreamsToAPostAndTheRoleArrives`; the case `store-retry-of-many-streams-blocks-session`.
