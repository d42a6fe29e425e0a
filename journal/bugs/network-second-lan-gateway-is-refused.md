# A member refused the second gateway of a LAN

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** After the known gateway had died, a member four hops away got 0 of 50 voice packets of a tablet.

**Cause.** The packet of an unknown origin was dropped, without a look-up, if a known peer had a route for its source.

**Fix.** A group packet that is refused for its source starts a look-up of its origin. [One demand](../peer-demand.md)
has the design and its costs.

**Tests.** `HiddenPeerTest.MemberHearsTheSecondGatewayOfALan`. Cases: `network-second-lan-gateway-is-refused`,
`client-lan-silent-after-gateway-failover`.
