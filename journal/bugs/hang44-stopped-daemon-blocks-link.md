# The filter blocked a link's own network while the daemon was stopped

**Found by** an independent tester (a model): a mesh that got an address inside a peer's prefix passed 0 of 20 datagrams, so SSH could not repair a node whose daemon had failed.

**Cause.** The exemptions of [the filter](sec7-overlay-addresses-on-links.md) were a copy of the routes, which only a running daemon refreshes.

**Fix.** `fib` matches admit the link's own network without the daemon.

**Test.** `OverlayFilterTest.KeepsALinksNetworkThatAppearsWhileTheDaemonIsStopped`.
