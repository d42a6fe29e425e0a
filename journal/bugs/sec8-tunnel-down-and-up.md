# Traffic left in plaintext after the tunnel's interface went down and up

**Found by** three independent testers (models). 20 of 20 datagrams to a peer's LAN followed the default route.

**Cause.** The kernel deletes the routes of an interface that goes down, and the daemon added them only at the start and at a reload.

**Fix.** The daemon restores the interface, its addresses and its routes 50 ms after any change, and counts a failed write as `delivery_error`.
That left those 50 ms, and any time for which the daemon is stopped, so the [overlay filter](sec7-overlay-addresses-on-links.md) also drops
such packets on their way out. A default route in `allowed_ips` is not filtered, because the links' own DNS and DHCP need those addresses.

**Tests.** `OverlayFilterTest.SendsNoOverlayAddressWithoutTheTunnelsRoutes`, `TunRoutesTest.FollowsTheConfiguration`.
