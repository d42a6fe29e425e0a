# 100 IPv6 groups silenced every group

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** With 99 groups of random identifiers, 0 of 50 voice packets arrived on any.

**Cause.** The hello with the list and its seeds exceeded a flow's largest payload, and it also carries the link key.

**Fix.** A long hello travels in pieces. Pages of the list were not built, because each would need its own
acknowledgement in a protocol whose hellos replace each other.

**Tests.** `GroupReachTest.EachOfTheMostIpv6GroupsWorks`. Cases: `network-many-ipv6-groups-silence-all-groups`.
