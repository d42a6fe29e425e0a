# Two divisions with a small `idle_peers` never merged

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** 60 s after two meshes of 12 nodes had met, 0 of 50 voice packets crossed.

**Cause.** A node with enough neighbors asked for no further certificate, and ignored the unknown link key of a node
that was no peer.

**Fix.** A beacon under an unknown key starts a look-up of its sender. [One demand](../peer-demand.md) has the design
and its costs.

**Tests.** `HiddenPeerTest.DivisionsThatMeetMergeTheirLinkKeys`. Cases: `network-divisions-never-merge`.
