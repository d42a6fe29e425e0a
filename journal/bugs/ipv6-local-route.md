# The daemon could be ready before its IPv6 address received packets

**Found** by reading, after the same race had made a test of the TUN device hang.

**Cause.** A kernel worker installs the local route of an IPv6 address after the request has been acknowledged, also without duplicate
address detection. A packet that the daemon delivered before then was lost.

**Fix.** `RouteSocket::change_address` waits for the route, for at most a second.

**Test.** `TunRoutesTest.AnIpv6AddressIsLocalAsSoonAsItIsAdded`.
