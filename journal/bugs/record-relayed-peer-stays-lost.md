# A reachable peer behind a relay read `lost`

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** 30 s after an outage, two crews with one relay between them still showed each other as `lost`, with
P1 `failing`. So did a drone that had moved behind the post's LTE.

**Cause.** The status counted as needed a peer for which no route was sought.

**Fix.** Both read the demand. A peer without one is `idle`, with the time since it was heard. The search for one that
reads `lost` includes long routes and metered hops. [One demand](../peer-demand.md) has the design and its costs.

**Tests.** `DemandStatusTest.RelayedPeerIsNotLostAfterAnOutage`, `PostKeepsContactWithAPeerThatMovesFiveHopsAway` and
`PostKeepsContactWithAPeerThatMovesBehindAMeteredRelay`. Cases: `record-relayed-peer-stays-lost`,
`user-idle-peer-reported-lost`.
