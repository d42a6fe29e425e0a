# Unread messages for the role stayed at a post whose store had failed

**Found by** an independent tester (a model). The post restarted on a read-only disk and its reader got 503, but the other post had nothing after 75
s.

**Cause.** A carrier stalled only while undelivered messages waited.

**Fix.** A session's first frame says that a store is read-only. Such a post is not chosen, and a carrier without a usable store is replaced after 30
s.

**Tests.** `BulkRoleTest.UnreadMessagesLeaveAPostWhoseStoreHasFailed`; the case `store-role-stays-with-failed-store`.
