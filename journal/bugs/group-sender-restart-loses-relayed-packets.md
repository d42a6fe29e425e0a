# A member behind a post lost a restarted sender's `default` packets

**Found** by an independent tester (a model): they were lost for 2.6 to over 7 s, in 3 of 4 restarts.

**Cause.** The member took its idle route to the sender for alive, and so ignored the solicitations. Direct video had hidden that until [the hub](../video-hub.md) served such members.

**Fix.** The first two solicitations of a stream make a member without a direct path send a hello, which shows the restart. No packet was then lost in four restarts.

**Test.** `VideoHubTest.AViewerBehindTheHubGetsDefaultPacketsSoonAfterTheSendersRestart`.
