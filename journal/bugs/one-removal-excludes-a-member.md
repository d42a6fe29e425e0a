# One node's removal of a peer takes it off everyone's trees (MISS90)

**Open. Found** by a reviewer (a model) of [the trees](../group-tree.md).

**Cause.** All nodes share the link key, and a node cannot tell whether its operator distrusts a removed peer or only no longer needs it. It assumes the first, and draws a key that excludes the peer.
The peer's other peers then send it direct copies, as the pairwise design did, but only over the sessions that they have.

**Suggested fix.** A sender could connect to each excluded node that it still lists.

**Test.** `MulticastTest.APeerThatOneNodeRemovesStillTalksWithItsOtherPeers` passes. The case `group-member-cut-by-one-removal` shows what is open.
