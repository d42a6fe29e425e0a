# An unused route removed a LAN from the filter

**Found by** an independent tester (a model): with a blackhole route of a higher metric, 20 of 20 forged datagrams from the post's LAN arrived from the mesh.

**Cause.** Every route exempted its network from [the filter](sec7-overlay-addresses-on-links.md), whatever its type, metric or table.

**Fix.** Only a route that the kernel prefers does.

**Test.** `OverlayFilterTest.OnlyAPreferredRouteExemptsANetwork`.
