# Packets are lost if both ends send just as their connection is released

**Open. Found by** the author of [the connections on demand](../peers-on-demand.md). If both ends start to send within one round trip of a release,
the packets of one are lost as at a restart. No fix was attempted. It has no case, and was not measured again.
