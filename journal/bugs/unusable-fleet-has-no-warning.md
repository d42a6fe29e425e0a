# A fleet that could not work got no warning

**Found by** an independent tester (a model). `kestrel fleet` accepted peers of which neither had an endpoint, and group members that were not peers.
A broadcast `endpoint` connected, and a 10 MB transfer then sent 11.2 MB of broadcasts.

**Cause.** Each configuration was validated alone.

**Fix.** `TopologyChecker` compares the configurations. Its findings are warnings, because peers that meet only through a relay work, and a star with groups works for the post.
One file cannot show that a peer is unreachable, as a post normally has no paths, so `kestrel check` takes several files or the fleet file.
An address that ends in 255 is a host in a subnet of over 256 addresses, so the local interfaces or the link's other endpoints decide.

**Tests.** `TopologyWarningTest`, `BroadcastEndpointTest`.
