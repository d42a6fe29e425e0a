# A fallback rule for a group sent both streams

**Found** by an independent tester (a model): the small stream's port got 260 of 260 packets, and the status gave no reason.

**Cause.** The classifier did not pair the ports of a multicast destination.

**Fix.** It pairs them, and the switch reports that both streams must be unicast.

**Test.** `VideoFallbackTest.AGroupGetsOnlyTheMainStreamAndTheStatusSaysWhy`.
