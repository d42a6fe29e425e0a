# A flow overtook its own packets when it left the shared flow

**Found by** an independent tester (a model). After a client had opened over 96 sockets in 20 s, a position that was 0.45 s older arrived after the newest.

**Cause.** Flows beyond a class's limit share one sender. When an entry became free, the next packet got its own, while the shared one still repaired earlier packets.

**Fix.** The shared flow notes where each key's packets end, by hash. A new flow waits for those, as it does after a reload. Waiting for all of the shared
flow would delay flows that never used it, and staying in it would cost a radio's commands their header compression for good.

**Cost.** One wait of about a round trip when the flow moves.

**Test.** `DatagramOrderTest.FlowKeepsItsOrderWhenItLeavesTheSharedFlow`.
