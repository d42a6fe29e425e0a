# A pilot beside the drone asked the hub over weak LTE

**Found** by an independent tester (a model): it got 111 of 5,534 packets, beside an idle 20 Mbit/s datalink.

**Cause.** The choice of the source ignored what arrived.

**Fix.** A viewer compares its count of packets with the sender's, and tries the sender if the hub delivers too few. That takes 6 s from a stream's start. See [the design](../video-hub.md).

**Test.** `VideoHubTest.AViewerWithAWeakLinkToTheHubTakesTheVideoFromAnAdjacentSender` and the two tests after it.
