# A stopped idle peer was first reported as slow links

**Found by** an independent tester (a model). The remedy was "restore a fast link", and the peer counted as lost only after 15 to 41 s.

**Cause.** Its metered path was probed every 25 s, and counted as alive until then.

**Fix.** A failure after which the peer is not heard gets the other paths probed, and blames no link meanwhile. [status-evidence.md](../status-evidence.md) has the design and the figures.

**Tests.** `IdleMeteredPairTest`, `IdleHubTest.StoppedPeersAreDisconnectedAndTheirLinksStayAlive`, `NodeRoutesTest.LinksAreNotBlamedForAPeerThatMayHaveStopped`.
