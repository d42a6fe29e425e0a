# The packet filter did not cover a link that named its interface by an `altname`

**Found by.** An independent tester (a model).

**How it showed.** With `interface = "enp2s0"`, an alternative name of `mesh`, the link worked, and a host without a key read the dashboard on the overlay
address. `doctor` said that the interface did not exist.

**Cause.** Sockets resolve a name to an index, which accepts alternative names. `iifname` in nftables, `getifaddrs` and the sysctl directories have only the
primary name.

**Fix.** `get_primary_interface_name` translates the names of links and of `lan` at each update of the filter. The same comparison had also lost the
default broadcast address, the choice among a DNS name's addresses, a gateway's source rules and `doctor`'s checks, which now translate too.

**Limit.** The name of an absent interface cannot be translated. One that appears is covered at the daemon's next network update, about 50 ms later.

**Test.** `ResolvesAlternativeInterfaceNames` in `OverlayFilterTest`, `ResolveConfigTest` and `DoctorNetworkTest`;
`LinkManagerTest.InstallsTheGatewayRulesForAnAlternativeInterfaceName`; the case `network-alternative-name-evades-filter`.
