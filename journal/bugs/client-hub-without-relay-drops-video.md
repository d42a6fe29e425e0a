# A post that does not relay discarded all group video

**Found** by an independent tester (a model): viewers got 0 of 519 packets, with no alert.

**Cause.** The sender and the viewers chose a post with `relay = false` as the hub, which then forwarded nothing.

**Fix.** Both use one test, which includes the post's rank. See [the design](../video-hub.md).

**Test.** `VideoHubTest.APostThatDoesNotRelayIsNoHub`.
