# The host discarded fragmented datagrams that the daemon had repaired

**Found by** an independent tester (a model). At 30% loss, 18 to 27% of 2,000-byte TAK events were lost beside fragmented video, and counted as delivered.

**Cause.** Each fragment went to the host as it arrived. Linux discards a partial IPv4 datagram after 64 other fragments from its source, and the video passed that many
during one repair.

**Fix.** The node holds the fragments of a datagram, unicast or multicast, and writes them together. A setting of the host would not cover a LAN behind it. IPv6 has no such rule.

**Cost.** One copy of each fragment, and up to 4 MiB. A datagram whose fragments do not all pass through this node is not delivered.

**Tests.** `FragmentBufferTest`, `DatagramOrderTest.FragmentsOfADatagramReachTheHostTogetherOnALossyLink`.
