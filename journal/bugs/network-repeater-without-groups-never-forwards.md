# A repeater that listed no group never forwarded between large divisions

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** 0 of 50 voice packets crossed it in 60 s, although it had 64 connections.

**Cause.** A node without groups ignored beacons until it got a hello, and in a large fleet a node introduces itself to
only three neighbors.

**Fix.** A group frame of any peer starts the groups on a node that relays. It then sends beacons, as it does in a small
fleet.

**Tests.** `GroupReachTest.RepeaterWithoutGroupsJoinsTwoLargeDivisions`. Cases:
`network-repeater-without-groups-never-forwards`.
