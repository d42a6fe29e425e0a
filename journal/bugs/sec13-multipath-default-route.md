# A multipath default route left a link unfiltered

**Found by** an independent tester (a model): with two next hops and a link without `interface`, 20 of 20 forged datagrams reached the post's LAN.

**Cause.** The route reader of [the filter](sec7-overlay-addresses-on-links.md) knew only `RTA_OIF`, so it found no uplink.

**Fix.** It reads each next hop of `RTA_MULTIPATH`.

**Test.** `OverlayFilterTest.ALinkWithoutAnInterfaceForwardsOnlyForTheNetworkOfAMultipathUplink`.
