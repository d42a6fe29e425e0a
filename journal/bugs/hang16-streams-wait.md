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

**How to finish it.** The branch `store-hang16` has such a channel, not yet reviewed. The engine replaces the channel if a path has died since its oldest unacknowledged
byte was read, that byte is 2 s old, the live paths need over 3 s for the rest, and a stream has started since. The new flow's context carries a generation, which the peer adopts,
and both sides resume as after a restart. With it the case takes 1 to 2 s.

**Test.** `BulkSpaceTest.UnreadStreamsOfAllPeersLeaveRoomForAStreamThatIsRead`, `RaisedQuotaResumesAnUnreadStream`,
`ShortMessageDoesNotWaitForWhatAFasterLinkLeftInTheQueue`. The case `store-mesh-failure-blocks-streams` still fails.
