# A post hid the distant nodes of its mesh

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** A post and its neighbor got no answer in 30 s from a node five hops away, and the post heard 0 of
1,200 voice packets of a distant crew, whose secret it could not fetch.

**Cause.** Each search ended at a post, but an idle node a few hops away never contacts it.

**Fix.** Only the subject, or a node with a live path to it, ends a search. [One demand](../peer-demand.md) has the
design and its costs.

**Tests.** `HiddenPeerTest.PostAndItsNeighborReachANodeFiveHopsAway`,
`HiddenPeerTest.PostHearsADistantTalkerOnAChannelThatTheRelaysDoNotList`. Cases: `network-post-hides-distant-nodes`,
`network-post-misses-distant-talker`.
