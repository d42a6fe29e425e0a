# One node's removal of a peer takes it off everyone's trees (MISS90)

**Open. Found** by a reviewer (a model) of [the trees](../group-tree.md).

**Cause.** All nodes share the link key, and a node cannot tell whether its operator distrusts a removed peer or only no longer needs it. It assumes the first, and draws a key that excludes the peer.
The peer's other peers then send it direct copies, as the pairwise design did, but only over the sessions that they have.

**Fixed up to 256 peers.** A node that learns of its exclusion from a peer connects to all of its peers, over routes of any length. A member five hops away then gets and sends at least 99% of the voice, where it had got none.
I first planned that each sender connects to the excluded node. Most removed nodes are gone, so a removal that an operator applies node by node would have made the whole fleet search for one that never answers.

**Left.** Beyond `max_pinned_peer_count`, a copy for each peer would fill the node's mesh, so it does not connect. That needs a secret for each sender in place of the exclusion.

**Test.** `GroupForwardingTest.AFarMemberThatAnotherNodeRemovesStillHearsItsPeer` passes. The case `group-member-cut-by-one-removal` shows what is open.
