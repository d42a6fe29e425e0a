# With a post named `post`, a key was stored twice

**Found by** an independent tester (a model). After the first contact with that post, the same URL meant the peer and not the role. One message was
read twice without a mark, and out of order.

**Cause.** The name was resolved for each request, and the two outboxes share no keys.

**Fix.** A certified peer never takes the name from the role. A `[[peer]]` table still does, because only the operator's own edit adds one.

**Tests.** `CertifiedPeerNamedPostLeavesTheNameToTheRole` in `BulkRoleTest` and `RoleChannelTest`; the case `store-peer-named-post-repeats-key`.
