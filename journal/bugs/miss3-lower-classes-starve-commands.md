# Lower classes starved commands

**Found by** black-box tests. Overloads of voice or positions, a full flow table, a full TUN queue and the node's own video and bulk on a thin link each cost commands. So did an overload or a TCP flow on a radio (MISS3, MISS5, MISS6).

**Cause.** The classes shared memory, flow entries, kernel queues and one rate controller.

**Fix.** Each class has its own limits ([urgent-overload.md](../urgent-overload.md), [kernel-queues.md](../kernel-queues.md)), and lower classes send small frames behind a short queue ([queue-model.md](../queue-model.md)).

**Left.** An overload toward another peer on the same link may cost commands 0.5% on average.

**Tests.** `OverloadTest`, the scenarios `link-thin` and `command-flood`, and the `command-*` cases.
