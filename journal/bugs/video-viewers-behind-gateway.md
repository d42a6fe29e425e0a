# Group video from behind a gateway reached no distant viewer

**Found** by an independent tester (a model): five distant members decoded almost nothing of a stream that needs a third of the uplink.

**Cause.** A post that the sender reached only through relays was no hub, so five copies crossed the uplink.

**Fix.** A relayed route counts if it is quick. The worst viewer decodes 96% instead of 0%. See [the design](../video-hub.md).

**Test.** `VideoHubTest.OneCopyCrossesTheGatewayOfADroneWithoutAnUplink` and `VideoUplinkTest.OneCopyCrossesTheMeshToAPostWithViewersBehindIt`.
