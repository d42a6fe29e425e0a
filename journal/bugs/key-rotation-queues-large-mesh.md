# A new link key queues a mesh of 250 peers

**Open. Found by** the author of [the campaign's changes](../campaign-scale.md#one-mesh-of-250-mutual-peers), in simulations. The hourly rotation and
a revocation queue such a mesh for about a second, and commands are lost meanwhile. No fix was attempted. It has no case, and was not measured again.
