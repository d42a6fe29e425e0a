# A packet overtook those that waited for a look-up

**Found by** an independent tester (a model), once in 121 joins of an audit: a new guest's packet arrived before the three that preceded it.

**Cause,** by reading. An admission installs the peer's route at once, and a timer releases the held packets. A packet from the host in between went first.

**Fix.** Routing a packet first releases those that wait for its destination's resolved look-up.

**Test.** Only the audit's `P2.reordered`. No deterministic test puts a packet between the admission and that timer.
