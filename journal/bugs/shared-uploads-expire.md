# Confirmed messages expire when several nodes fill one medium

**Open. Found** in a simulation, while testing [LOSS20](loss20-jitter-rise.md). Eight nodes that upload over one 8 Mbit/s mesh as fast as their daemons confirm lose about 2,000 of 7,000 messages to expiry. Each is reported as expired.

**Likely cause, not confirmed.** Each node admits what its present rate can carry in a lifetime. The shares are very unequal (a Jain index of 0.3) and change, so the sum of what the nodes admit exceeds what the medium carries.

**Test.** The case `shared-uploads-expire`.
