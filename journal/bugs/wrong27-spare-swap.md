# After a spare was swapped in and out, commands went to the wrong port

**Found by** an independent tester (a model). A spare with a drone's key ran for 2 s, and the original returned. The
original rejected fresh frames as replays, and then delivered one flow's commands to another flow's port.

**Cause.** The post started a new connection for the returning process, with packet numbers and flow ids from the start.
Its own incarnation had not changed, so that process kept its old connection.

**Fix.** A connection belongs to a pair of incarnations. A node remembers the pairs that it has replaced. When one
proves to be alive, by a response or by a frame, the node draws a new incarnation, so both ends start again. An
initiation alone does not count, because it may be a replay. After 256 replaced pairs the node draws one too, which
bounds the list.

**Rejected.** Naming the known peer in the handshake races in a simultaneous open, where only one end would reset.

**Cost.** One more handshake for a returning process, and at every 256th restart of a peer.

**Tests.** `SpareTest` and `IncarnationTest.ReconnectsAfterAnyNumberOfRestarts`.
