# Video without a complete frame was reported as flowing

**Found by** an independent tester (a model). With only a satellite left, the post showed a drone as ok while truncated keyframes arrived.

**Cause.** The verdict counted the bytes of all of a peer's streams.

**Fix.** The receiver counts each stream's complete frames. [status-evidence.md](../status-evidence.md) has the design and the figures.

**Tests.** `IncomingVideoTest`.
