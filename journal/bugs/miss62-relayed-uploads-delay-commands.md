# Relayed commands missed their deadline beside the node's own uploads

**Found by** a reviewer (a model). After the jitter of a relayed route rose, 94% of commands were on time in the simulator, against 99.97% before the change under review.

**Cause.** A regression of [measuring jitter with trains of pings](bulk-starves-beside-video.md). Bulk no longer starved, and held a queue of 10 to 31 ms that the commands had no time for.

**Fix.** A relayed route that carries commands in either direction is not measured. **Cost.** Bulk can stay starved there (LOSS38).

**Test.** The case `overload-relayed-uploads-delay-commands`.
