# A gap mark was lost at the limit of 1,024 epochs (WRONG111)

**Found by.** The random bulk test, at seed 5986 of 10,000. It has not been shown on real daemons.

**How it showed.** A restored sender had lost messages, and the next message of some streams had no `Kestrel-Gap`.

**Cause.** Only the stream's first epoch after the restore names the lost predecessor. If its messages were retried or purged before the peer had heard of it, and the outbox had 1,024 epochs for that peer,
it was evicted. Its successor named it, and the receiver took that unknown predecessor for a loss of its own records.

**Fix.** Before an epoch of which nothing is resolved, the sender announces the evicted predecessors of which nothing is resolved either, each followed by a Forget frame. The receiver
ignores one that it knows.

**Options.** The successor could inherit the mark at the eviction. That reports a second gap if the peer had heard of the evicted epoch, and misses the gaps that only the receiver
can see, by comparing the evicted epoch's predecessor with its own records.

**Test.** `BulkStreamRecordTest.GapSurvivesTheEvictionOfItsEpochAtTheLimit`; the case of this name runs the seed.
