# A drone's second video group stopped its first

**Found** by an independent tester (a model): with the post in only one of two groups, viewers got 0 to 19 of 624 packets of the first.

**Cause.** A viewer kept one subscription for each origin, although the hub is chosen for each group.

**Fix.** Subscriptions are by group and origin. See [the design](../video-hub.md).

**Test.** `VideoHubTest.AViewerGetsBothGroupsOfADroneIfThePostListsOne`.
