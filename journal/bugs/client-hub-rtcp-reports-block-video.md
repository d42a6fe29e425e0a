# A viewer got the group video of only 32 senders

**Found** by an independent tester (a model): the RTCP reports of 34 members kept every viewer from a new stream, and 4 of 36 cameras stayed silent.

**Cause.** A viewer silently ignored each origin beyond 32.

**Fix.** A hello names 128 origins, and beyond that any origin. Each costs 7 bytes instead of 4. See [the design](../video-hub.md).

**Test.** `VideoHubTest.AViewerGetsTheStreamsOfManySenders` and `SubscriptionsBeyondTheSizeOfAHelloNameAnyOrigin`.
