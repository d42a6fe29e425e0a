# Hosts of a subnet that a DHCP client had routed were not forwarded (HANG95)

**Found by** a reviewer (a model) who read dhcpcd's source. Behind a node whose link has no `interface`, a tablet got 0 of 5 replies.

**Cause.** The filter took only routes with the protocol `kernel` for an interface's own network. dhcpcd adds its address with `noprefixroute`, and the subnet's route with the protocol `dhcp`.

**Fix.** A route without a gateway also counts if it leads to the subnet of one of the interface's addresses, or comes from a router advertisement. These are the routes that the kernel would have added.
Accepting the protocol `dhcp` was rejected, because a DHCP server can add any route, and would so exempt any network from the filter.

**Test.** `OverlayFilterTest.ForwardsForTheSubnetThatADhcpClientHasRoutedButNotForItsOtherRoutes`.
