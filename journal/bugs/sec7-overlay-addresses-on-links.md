# A host without a key reached and forged overlay addresses

**Found by** an independent tester (a model). With `rp_filter = 2`, a host on the mesh delivered 20 of 20 plain commands under the
post's overlay address, and read a dashboard that was bound to the overlay address.

**Cause.** Linux accepts a packet for any local address on any interface. These packets never pass through the daemon.

**Fix.** `daemon/overlay_filter.cpp` writes an nftables table with the interface, so it holds from boot and while the daemon is stopped.
The daemon rewrites it when the configuration, the routes or the firewall change. docs/security.md has the rules.

| Rejected | Reason |
| --- | --- |
| Strict `rp_filter` | It drops the frames of all links but one, does not cover IPv6, and does not protect the destination. |
| Routing rules | They would have to precede the rule of the local table, and systemd-networkd deletes them. |
| Only a `fib` match, in place of address sets | It follows the tunnel's routes, which vanish when the interface goes down. |
| The same rules on every interface | A LAN must reach the overlay, and may lie inside a peer's prefix before the daemon has seen its route. |
| libnftables | One more dependency. libmnl was already in use, and the rules need six kinds of expression. |

A reviewer (a model) broke the first version in these ways:

| Fault | Fix |
| --- | --- |
| A blackhole or otherwise unused route exempted a prefix | Only a route that the kernel prefers does |
| A link's DHCP route exempted part of the overlay's subnet | There, an uplink exempts only its connected network |
| A standby pair's LAN inside the overlay's subnet was cut off | The same rule |
| With `0.0.0.0/0` in the tunnel, a host on a link was forwarded into it | A chain on the forward hook |
| `lan`, the remedy for a LAN on a link's interface, was refused without `groups` | It is accepted |
| A multipath default route named no interface | Each next hop is read |
| A saved firewall brought back an old table with as many rules | The table's handle is compared too |
| A link that got an address inside a peer's prefix was cut off until a daemon ran | `fib` matches admit the link's own network |
| With a link without `interface`, a LAN that has the default route was cut off | Hosts of that interface's own network are forwarded |

**Cost.** Each packet of the host passes a few rules. A LAN that shares a link's `interface` must be named by `lan`. If a firewall deletes the
table while the daemon is stopped, it stays deleted until the next start. A kernel without nftables gets an error in the log and no filter.

**Tests.** `OverlayFilterTest`, for both families.
