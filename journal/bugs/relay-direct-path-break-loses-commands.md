# The break of a lone direct path loses commands beside a relay

**Open. Found by** the author of [the moving routes](../moving-routes.md#what-remains), who measured 2 to 11 commands at 50 Hz, and about eight at
20 Hz for a post's death.

**Cause.** A lone direct path has no standby route, so the search starts only after the break. No fix was attempted.

**Test.** The case `relay-direct-path-break-loses-commands`. With hops of 5 ms it loses one or two commands (three seeds), and none without the break.
