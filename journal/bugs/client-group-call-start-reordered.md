# The start of a group call arrived out of order

**Found** by an independent tester (a model): 18 to 26 of 75 calls on a mesh with 10% loss.

**Cause.** Until its content shows voice, a flow is `default`, whose unicast copies are resent. The voice packets on the
trees overtook them. The sender cannot hold a tree packet until every member has acknowledged the copies.

**Fix.** A member drops a `default` packet for 2 s after a voice or video packet with the same addresses, ports and DSCP.

**Cost.** Those first packets are lost if they are overtaken, and a flow that a reload moves back to `default` loses 2 s.

**Test.** `GroupDuplicateTest.TheStartOfACallArrivesInOrder`.
