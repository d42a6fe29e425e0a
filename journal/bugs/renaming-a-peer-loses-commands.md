# Renaming a peer in a reload loses its commands for a handshake

**Open. Found** in a review of the code (a model). On a link of 35 ms, each rename loses six of 50 commands a second. By the code, a renamed relay interrupts its routes too.

**Cause.** A peer's identifier belongs to its name and key together, so a rename ends the connection.

**Not attempted.** The store and the file channel rely on the new identifier. It voids a file request that was selected under the old name, which matters when two peers swap names. And the store
drops the old channel on its own thread, so with one identifier it could drop the new connection's. Both would have to change, at the risk of misdelivered or repeated data.

**Test.** The case `operator-renaming-a-peer-loses-commands`.
