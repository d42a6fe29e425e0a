# With a raised txqueuelen, old packets were delivered as fresh

**Found by** an independent tester (a model): with `txqueuelen 10000` and a paused sender, commands arrived up to 2.1 s
old.

**Cause.** The ring of timestamps holds a little more than the 4,096 packets that the daemon sets. Beyond that, old
packets took the timestamps of newer ones. Commands had since got a ring of their own, so the first case passed, but
voice, positions and video were still postdated.

**Fix.** When the ring is nearly full, the daemon reads the queue's length. If it has been raised, the ingress time
stops advancing until the queue is empty.

**Cost.** With a raised length, the fresh packets at the end of an overlong queue are dropped with the old ones.

**Test.** `TunQueueTest.NeverPostdatesAPacketInALongerQueue`.
