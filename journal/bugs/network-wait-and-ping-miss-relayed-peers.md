# `kestrel ping` and `kestrel wait` did not connect a relayed peer

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** Both failed for a peer that an ICMP ping reached in 2.2 s. A newly learned peer read `never heard`
for 30 s, and failed P1 and `kestrel doctor`, although nothing sought it.

**Cause.** A ping was no unicast demand, so its search used two relays at most. The status, the route search and `wait`
disagreed on which peers are needed.

**Fix.** A ping is traffic, `wait` pings each peer that it awaits, and an unreachable peer is `idle` exactly if it has
no demand. [One demand](../peer-demand.md) has the design and its costs.

**Tests.** `DemandTest.PingConnectsAPeerFiveHopsAway`. Cases: `network-wait-and-ping-miss-relayed-peers`,
`operator-wait-fails-for-relayed-peer`.
