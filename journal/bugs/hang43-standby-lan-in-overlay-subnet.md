# The filter cut off a standby pair's LAN

**Found by** an independent tester (a model): with both posts serving 10.99.50.0/24 inside the overlay's subnet, 0 of 20 datagrams of a tablet arrived, even at the post.

**Cause.** To protect nodes' addresses, [the filter](sec7-overlay-addresses-on-links.md) refused every exemption for a peer's prefix in that subnet.

**Fix.** The connected network of an uplink is exempt there too.

**Test.** `OverlayFilterTest.KeepsAConnectedNetworkInsideTheOverlaysSubnet`.
