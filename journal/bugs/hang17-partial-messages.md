# Partial messages held quota for good

**Found by.** An independent tester (a model).

**How it showed.** 16.8 of 20 MB stayed used, with no message listed.

**Cause.** Only the sender's frames discarded one.

**Fix.** It ends 3 s after its lifetime, or with an inbox purge.

**Attempts and cost.** Resetting the session at each such end stopped all delivery with 100 late streams, so the rest of the
message is now read and dropped.

**Test.** `BulkSpaceTest.PartialMessageOfALostPeerEndsWithItsLifetimeOrAPurge`; the case `store-partial-messages-hold-quota`.
