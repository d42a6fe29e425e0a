# The focus had no effect behind the hub

**Found** by an independent tester (a model): a viewer got 0 of 2,124 packets of the focused drone, and all of the other.

**Cause.** The hub asked whether it had the focus itself.

**Fix.** The sender tells the hub, whose copies take that priority and never the hub's own focus. See [the design](../video-hub.md).

**Test.** `VideoHubTest.TheFocusedStreamGoesFirstBehindTheHub`.
