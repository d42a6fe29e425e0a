# A host without a key was forwarded into the tunnel's default route

**Found by** an independent tester (a model): with `0.0.0.0/0` for the post, 20 of 20 datagrams from a host on the mesh crossed the tunnel as the drone's LAN.

**Cause.** The sets of [the filter](sec7-overlay-addresses-on-links.md) omit default routes, and it had no rule for forwarded packets.

**Fix.** A chain on the forward hook drops what goes from a link into the tunnel.

**Test.** `OverlayFilterTest.ForwardsToTheTunnelsDefaultRouteFromALanButNotFromALink`.
