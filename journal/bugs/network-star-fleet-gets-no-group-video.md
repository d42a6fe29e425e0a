# With `peers = "post-*"`, no viewer got group video

**Found** by an independent tester (a model): a viewer got 0 of 400 video packets and 0 of 400 `default` packets.

**Cause.** A viewer subscribed only once the origin was its peer, which it could never become.

**Fix.** It subscribes by the origin's tag at a post, which need not list the group. The post could forge such packets, so they never count as commands. See [the design](../video-hub.md).

**Test.** `VideoHubTest.AMemberThatMayNotBeTheSendersPeerGetsVideoAndDefaultPackets` and the two tests after it.
