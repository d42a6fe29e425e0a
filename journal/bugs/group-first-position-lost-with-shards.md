# The first position to an unlisted group is lost with shards

**Found** while `GroupReachTest.SocketForEachPositionThinsNoOtherSender` was written. With three shards, the first of 400 positions was lost, from a sender that does not list the group. It is open, and was not traced.

**Test.** That test shows it without its first, uncounted position, and with `KESTREL_TEST_SHARD_COUNT=3`.
