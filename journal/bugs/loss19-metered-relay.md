# Stored messages expired, and the standby was not used, behind a metered relay

**Found by** an independent tester (a model). A confirmed message expired although both vehicles reached the post. 0 of 1,500 commands
reached a standby post.

**Cause.** Metered hops are offered only for a peer with traffic. The store's bytes become traffic only once a path exists, and a standby
gets traffic only once it has one. The same fault in multicast had already gone with the gateway's repeats.

**Fix.** The daemon tells the engine each second for which peers messages or files wait. For an unreachable peer, the start of that backlog counts
as traffic, and later searches keep the idle pace but include metered hops. While no peer of a shared prefix can carry a class, each has that demand.

Counting the whole backlog as traffic was rejected: a file for a vehicle that is switched off would send four handshakes a second on a metered link.

**Cost.** Up to 16 queries every 15 s for each unreachable peer with a backlog.

**Tests.** `RouteSearchTest.ABacklogFindsARouteWithMeteredHops`, `StandbyTest.FindsTheStandbyBehindAMeteredRelay`.
