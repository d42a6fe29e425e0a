# A delivered message for the role expired when its post died

**Found by** an independent tester (a model). The first post stalled past the lifetime with five messages in its socket, and skipped them. The second
had stored them. When that died, all five turned `expired`. The first fix sent them after later ones, which a second tester showed in 9 of 9 runs.

**Cause.** The sender took one post's old skip for the loss of what another had committed.

**Fix.** The post undoes its last skips, and gets the messages in order ([The choice of the post](../role-carrier.md)). [One case
remains](store-passed-message-arrives-late.md).

**Tests.** `BulkRoleTest.PostThatHasSkippedADeliveredMessageGetsItInOrder`; the cases `record-role-delivered-message-expires` and
`store-stalled-post-reorders-role-messages`.
