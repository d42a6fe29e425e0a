# The lab passed a run in which five of seven viewers got nothing

**Found** by an independent tester (a model). A certified fleet with viewers behind a gateway printed a worst decodable ratio of 1.0 and "PASSED", with 71% of the packets left out.

**Cause.** There were two. Routes counted only in a scenario with one of five keys. And a hop counted only between nodes that a flow or a `peering` table joins, although certified nodes need neither.
My first change removed only the first condition, and the run still passed.

**Fix.** Routes always count. With certificates, a hop may also join any neighbors on a medium with broadcasts, or any node and a post. The bound of video considers relays when a receiver is no neighbor.

**What it uncovered.** The tester's run now fails, which is [the hub's bug](video-viewers-behind-gateway.md). No scenario of the test suite changed its verdict.

**Test.** `PacketChecker.CountsAPairThatOnlyAGatewayConnects`.
