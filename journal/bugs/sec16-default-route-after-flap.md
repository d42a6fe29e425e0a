# Traffic for a peer's default route left in plaintext while the interface was down

**Found by** a reviewer (a model). After `kestrel0` went down and up with the daemon stopped, 20 of 20 datagrams for a peer's `0.0.0.0/0` left on the mesh.

**Cause.** The kernel deletes the routes of an interface that goes down. The packet filter covers listed prefixes, but not a default route.

**Fix.** Each half of a default route has a second route, to `lo`, with a metric above any other. It outlasts the interface, and names it by its index in the
metric, so it is removed with the filter. IPv6 rejects such packets. IPv4 would deliver them to the host's own sockets, so the filter drops them on `lo`.

A reviewer (a model) found that the rule on `lo` also dropped packets to the host's own IPv6 link-local addresses, which `fib` calls unicast. It now applies only to
IPv4 (`OverlayFilterTest.KeepsOwnLinkLocalAddressesBesideTheTunnelsDefaultRoute`).

| Rejected | Reason |
| --- | --- |
| Dropping every other destination on the uplinks | nftables cannot see that a socket is bound to an interface, so DHCP renewals, name lookups and `ping -I` would stop. |
| A `fib` match for the tunnel's route | The kernel does not allow one for a route's interface on outbound packets. |
| `blackhole` or `unreachable` routes | IPv4 applies them to bound sockets too, which are the links' own. |

**Cost.** Two more routes for each family with a default route in the tunnel. After `ip link delete kestrel0`, such a host has no default route until
`kestreld --remove-interface` runs. While `lo` is down the routes cannot be added, and the log says so.

**Test.** `OverlayFilterTest.SendsNothingForTheTunnelsDefaultRouteWithoutItsInterface`, for both families.
