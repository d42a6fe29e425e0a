# A route on a link leaked traffic for the post

**Found by** an independent tester (a model): with a route to 10.99.0.0/24 on the mesh, as DHCP adds, 20 of 20 datagrams for the post left in plaintext.

**Cause.** The first version of [the filter](sec7-overlay-addresses-on-links.md) let any more specific route exempt a network, and protected only host prefixes inside the overlay's subnet.

**Fix.** Inside that subnet, a link exempts only its connected network.

**Test.** `OverlayFilterTest.ARouteOnALinkDoesNotExemptANode`.
