# A viewer three hops from the drone stayed with a starved hub

**Found** by an independent tester (a model): on one mesh, a viewer next to the post got 6% while the drone's route to the post was slow.

**Cause.** A viewer with a good path to the hub sought no route to a sender that it did not hear, so it took that sender for distant. It became common once a relayed post could be [the hub](../video-hub.md).

**Fix.** A viewer on a mesh seeks the sender's route as soon as the hub delivers under 85%.

**Test.** `VideoHubTest.AStarvedViewerSeeksARouteToTheSenderOnItsMesh`.
