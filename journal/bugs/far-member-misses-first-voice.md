# A member far from all others missed the start of the first speech (MISS95)

**Found by** the author of [the trees](../group-tree.md) (a model).

**How it showed.** 127 of 150 packets arrived over five hops.

**Cause.** A group's secret passed only over a session between two members. A member without one learned from the first
packet whom to ask, and then needed a route and a handshake.

**Fix.** It asks [along the trees](../secrets-on-the-trees.md), which takes one round trip.

**Test.** `GroupForwardingTest.AMemberFarFromAllOthersHearsTheFirstSpeech`, which needs 145.
