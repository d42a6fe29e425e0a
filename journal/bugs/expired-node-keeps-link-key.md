# An expired guest's group voice was delivered for up to 17 s

**Open. Found by** an independent tester (a model), as a lead. It has no script, and was not measured again.

**Cause.** A node checks expiries every 10 s, and an expiry only replaces the link key. The previous key opens frames for
some seconds more.

**Not fixed.** Naming the node in the key, as for a revocation, would let one node with a wrong clock cut a member off
all others. A node could instead drop that origin itself until the previous key has ended; that was not tried.
