# With `peers = "post-*"`, a channel that the post did not list was silent

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** 0 of 1,200 voice packets arrived between two engines on a lossless mesh, with no alert.

**Cause.** A secret passed only over a session between two members, and the engines may not be peers.

**Fix.** They exchange it [along the trees](../secrets-on-the-trees.md).

**Tests.** `GroupReachTest.MembersThatMayNotBePeersShareAChannelThatThePostDoesNotList`. Cases:
`network-members-of-star-fleet-lack-secret`.
