# A gap mark is lost at the limit of 1,024 epochs

**Found by.** The random bulk test, at seed 5986 of 10,000. It has not been shown on real daemons.

**How it shows.** A restored sender has lost messages, and the next message of some streams has no `Kestrel-Gap`.

**Cause.** Only the stream's first epoch after the restore names the lost predecessor. If its messages are retried or purged before the peer has heard of it, and the outbox has 1,024 epochs for that peer,
it is evicted. Its successor names it, and the receiver takes that unknown predecessor for a loss of its own records.

**Open.** No fix was attempted. A successor that always inherits the mark would report a second, false gap when both epochs arrive, so it must inherit the mark at the eviction.

**Test.** The case of this name runs that seed, and fails.
