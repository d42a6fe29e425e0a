# A member far from all others misses the start of the first speech (MISS95)

**Open. Found** by the author of [the trees](../group-tree.md).

**Cause.** A group's secret passes only over a session between two members. A member without one learns from the first packet whom to ask, and then needs a route and a handshake.

**Suggested fix.** It could solicit the other members at its start.

**Test.** The case `group-far-member-misses-first-voice` gets 127 of 150 packets over five hops.
