# Streams waited although there was room

**Found by.** An independent tester (a model).

**How it showed.** A stream waited behind an unread one, after the quota was raised, and for 132 s behind an upload whose mesh
had failed.

**Cause.** A peer that held more than was free got no credit. Credit was renewed only when small, and never withdrawn from idle
peers. One ordered channel held megabytes.

**Fix.** A peer keeps a small allowance, and credit follows free space in both directions. The store discards its own stale
output by resetting the session.

**Attempts and cost.** **Partly open.** The bytes that the engine had in flight on the failed link still come first: the case
took 73 s, and allows 45. That needs a channel that the engine can abandon.

**Test.** `BulkSpaceTest.UnreadStreamsOfAllPeersLeaveRoomForAStreamThatIsRead`, `RaisedQuotaResumesAnUnreadStream`,
`ShortMessageDoesNotWaitForWhatAFasterLinkLeftInTheQueue`. The case `store-mesh-failure-blocks-streams` still fails.
