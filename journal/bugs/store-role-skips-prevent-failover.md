# Messages for the role expired at a full post beside an empty one

**Found by** an independent tester (a model). 54 of 77 confirmed messages expired in 70 s, and the second post got none.

**Cause.** Each expiry counted as progress, and restarted the stall timer.

**Fix.** Progress is what the post has committed, and the time of a stall adds up until then ([The choice of the post](../role-carrier.md)).

**Tests.** `BulkRoleTest.ExpiriesAtAFullPostAreNoProgress`; the case `store-role-skips-prevent-failover`.
