# A repost was dropped after more than 64 purges

**Found by.** An independent reviewer (a model).

**How it showed.** The oldest purged messages got 200 for their keys, and never arrived.

**Cause.** An epoch kept only its newest 64 purged ranges. The same mistake dropped the repost of a message whose row damage
had destroyed.

**Fix.** An epoch keeps every range. A repair adds the unconsumed messages that it finds missing.

**Attempts and cost.** Storing again below a watermark alone would have left acknowledged messages at 404. Storing again whatever a
repair had made uncertain repeated acknowledged messages, as a reviewer showed (`store-repost-after-repair-repeats`). An epoch's record
grows by about 4 bytes for each range, so one with 64 takes no new messages. A message that 0.1.0 purged is still not stored
again: it cannot be told from an acknowledged one, and its key did not reach the receiver.

**Test.** `BulkRepostTest`; the case `store-repost-dropped-after-many-purges`.

**After review** (a model). A repair now adds every missing message after the epoch's last acknowledged one, so expired and retried ones count
(`store-repost-after-damage-dropped`). An expired message that damage destroys before an acknowledged one is reported as lost, but its repost is not stored.
An id's epoch did not record what became of its retry. After a repair, a repost was therefore dropped if its retry was in a later epoch, and
an acknowledged retry could be stored again and expire. [loss41-repost-after-damage.md](loss41-repost-after-damage.md) replaces that threshold.
