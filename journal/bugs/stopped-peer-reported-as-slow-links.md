# A stopped idle peer was first reported as slow links

**Found by** an independent tester (a model). The remedy was "restore a fast link", and the peer counted as lost only after 15 to 41 s.

**Cause.** Its metered path was probed every 25 s, and counted as alive until then.

**Partial fix.** After a failure since which the peer has not been heard, the status says "stopped answering" and blames no link.
It can say that of a running peer too, until the next keepalive on the remaining path.

**Open.** The peer still counts as lost only after that keepalive. Probing the remaining paths at the failure cut 24.0 s to 4.9 s for a pair with a metered satellite,
and 18.8 s to 7.2 s for one of 52 spokes (real daemons, one run each).

**Tests.** `IdleMeteredPairTest.LinksAreNeverBlamedForAStoppedPeer` and `NodeRoutesTest.LinksAreNotBlamedForAPeerThatMayHaveStopped`.
The disabled tests of `IdleMeteredPairTest` and `IdleHubTest` show the rest.
