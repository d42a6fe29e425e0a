# Rare state that shared a datagram with frequent state was starved

**Found by** an independent tester (a model): on an overloaded radio, 17 to 21 of 30 positions arrived when they followed `ATTITUDE` in one
datagram.

**Cause.** A datagram had the key of its first state message, so it was thinned as one more `ATTITUDE`.

**Fix.** It has the key that the flow has gone longest without.

**Rejected.** A key for the whole set of messages needs no table, but an unaligned stream has so many sets that nothing would be thinned.

**Test.** `MavlinkFlowTest.KeysADatagramByItsRarestState`; the case `traffic-mavlink-state-starved-in-shared-datagram`.
