# A spare that had never been switched on stranded the replaced peer's messages

**Found by.** An independent tester (a model).

**How it showed.** After one post to the spare, even a purged one, the replaced peer's messages moved to `NAME~1`.

**Cause.** Any epoch made a node count as used, and a used node keeps its own record.

**Fix.** A node counts as used once a message has been exchanged. One that only has unsent messages yields to a name that has
both messages and contact, and its own stay listed under its old name.

**Attempts and cost.** Merging two records was rejected: a used spare cannot be told from a renumbered node, which must not
get a retired node's messages. A used spare therefore still leaves the replaced node's messages under `NAME~1`.

**Test.** `BulkOfflineSpareTest`; the case of this name.

**After review** (a model). One expired message of the removed peer outranked the other node's stored ones. Only stored or unread messages
count now (`store-spare-strands-own-messages`).

If both had stored messages, the spare's own still stayed under its old name, without a key. Its outbox epochs and its keys now join the name's. That merge
is safe because a spare without contact has no inbox. `BulkOfflineSpareTest` asserted that the spare's message did not arrive, and now asserts that both do.
