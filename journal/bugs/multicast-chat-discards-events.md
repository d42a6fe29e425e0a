# A multicast chat message destroyed the events just before it

**Found by** an independent tester (a model). On a lossless radio, 6 of 20 tracks and markers arrived when a chat message followed them.

**Cause.** The chat message overtook them in the sender's queue, and the member discarded the lower sequence numbers as old.

**Fix.** A flow's alerts and chat are a stream of their own, with an odd id. Each stream stays in order.

**Test.** `GroupDeliveryTest.AChatMessageDoesNotDiscardTheEventsThatItOvertakes`.
