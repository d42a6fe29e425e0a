# An expired guest's group voice was delivered for up to 17 s

**Open. Found by** an independent tester (a model), as a lead.

**Cause.** A node checks expiries every 10 s, and an expiry only replaces the link key. The previous key opens frames for
some seconds more.

**Not fixed.** Naming the node in the key, as for a revocation, would let one node with a wrong clock cut a member off
all others. A node could instead drop that origin itself until the previous key has ended; that was not tried.

**Test.** The case `expired-node-keeps-link-key`. A member delivered the voice until 13.2 and 15.1 s after the expiry (two runs),
and none after a revocation in its place.
