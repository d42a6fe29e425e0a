# One datagram to a group made TCP connections to peers fail

**Found by** an independent tester (a model), with the push-to-talk recipe beside video over TCP. After one multicast datagram, `connect` to a peer gave "Network is unreachable", and unicast UDP left with
a TTL of 1. Version 0.1 does the same.

**Cause.** The routes of groups and of peers had equal attributes, so the kernel gave them one next hop, with one cached route for each CPU. A group's lookup cached a multicast route there, which TCP refuses.

**Fix.** IPv4 routes to multicast addresses have the type `multicast`, and so their own next hop. It has no cost.

**Tests.** `GroupRouteTest`, and the case `network-group-send-blocks-tcp-connect`.
