# After damage, a repost was dropped or stored again wrongly (LOSS41, WRONG71)

**Found by.** An independent reviewer (a model).

**How it showed.** After a repair, the repost of a destroyed retry got 200 and was never sent. The repost of a retry that had been acknowledged
was stored again, and expired. An epoch that was rebuilt from its copy forgot its purges, so their reposts were dropped too.

**Cause.** A missing row counted as acknowledged unless it was purged, and a repair guessed the exceptions from a threshold. Only the row itself
showed that an expired or retried message was still owed.

**Fix.** An id's epoch records each id that is not acknowledged when the consumed watermark passes it, or when its row is retried, purged or
lost, and removes it at the acknowledgement of any copy. The epoch's copy is saved with each such change. If the epoch itself is gone, the
repost is stored, and the receiver decides by the key. Older epochs get their ranges from their rows.

**Also corrected.** Replacing a finished epoch gave it a new row number, so 100,000 changes to one pruned the others. It is now updated in place.

**Cost.** Acknowledging a retry also writes its first epoch. The first start reads each outbox row once. An epoch with 256 separate runs of
unacknowledged messages takes no new ones.

**Test.** `BulkRepostAfterDamageTest`, `BulkRepostTest.ReceiverDecidesIfTheEpochOfAKeyIsLost`; the cases `store-repost-after-restart-and-damage-dropped` and
`store-repost-after-retry-and-repair-expires`.
