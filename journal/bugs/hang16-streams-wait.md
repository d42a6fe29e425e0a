# Streams waited although there was room

**Found by.** An independent tester (a model).

**How it showed.** A stream waited behind an unread one, after the quota was raised, and for 132 s behind an upload whose mesh
had failed.

**Cause.** A peer that held more than was free got no credit. Credit was renewed only when small, and never withdrawn from idle
peers. One ordered channel held megabytes.

**Fix.** A peer keeps a small allowance, and credit follows free space in both directions. The store discards its own stale
output by resetting the session.

The bytes that the engine had in flight on the failed link still came first, for 73 s. The engine now replaces the channel if a path has died since its oldest
unacknowledged byte was read, that byte is 2 s old, the live paths need over 3 s for the rest, and a stream has started since. The new flow carries a generation, which the peer
adopts. Both sides then resume as after a restart. The case takes 1 to 2 s.

**Attempts and cost.** Replacing the channel without a waiting stream would cost a new session for every dropout of a mesh, and gain nothing. What the peer held out of order is sent
again, file transfers resume from their last confirmed offset, and the abandoned segments count as drops without a session. A file that waits behind an upload does not
replace the channel, and neither does a link that slows down without dying, because those bytes are in its own queue.

**Test.** `BulkSpaceTest.UnreadStreamsOfAllPeersLeaveRoomForAStreamThatIsRead`, `RaisedQuotaResumesAnUnreadStream`,
`ShortMessageDoesNotWaitForWhatAFasterLinkLeftInTheQueue`; `ChannelReplacementTest`, `ChannelPolicyTest`; the case `store-mesh-failure-blocks-streams`.

**After review** (a model). The receiver forgot a replaced flow within 5 s, and then refused the frames of a peer that had not yet adopted the new generation. It now keeps the flow until it is idle.
With uploads, short messages and `kestrel send` in both directions, and a mesh that failed four times, every message and file arrived once and intact. In an outage of 40 s, the short messages took 6 to 12 s on the shared radio.
