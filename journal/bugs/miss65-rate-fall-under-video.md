# Commands are missed when the only link's rate falls under video

**Found by** the developers, in the scenarios `video-intra-refresh`, `timing-asymmetry` and `carriers-lte`. The worst pair misses 1 to 6%.

**Cause.** The sender learns of a fall one round trip later, and what it has sent by then is in the link's queue, ahead of the commands. When 50 Mbit/s falls to
2 under 4 Mbit/s of video with parity for 30% loss, each 40 ms of that round trip adds about 80 ms of queue.
That part cannot be avoided while video uses the link. How much of the measured loss it explains is not established.

**Open, with no attempt** beyond [the queue model](../queue-model.md). The case `rate-fall-under-video` shows it.
