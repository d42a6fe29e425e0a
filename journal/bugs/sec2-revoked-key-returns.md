# A revoked name that returned got its stolen key back

**Found by.** An independent tester (a model).

**How it showed.** A node was removed from the fleet file and added again. `kestrel fleet` kept its directory's key, and wrote it
into every peer's file.

**Cause.** Nothing recorded a revocation.

**Fix.** `nodes/revoked.keys` is written before any other file, and a key in it is replaced under any name. For a directory of
0.1.0, which has no such file, a node counts as revoked if one of its peers omits it.

**Attempts and cost.** The first fix was a signed roster that spread between nodes. It changed the generated files, and a node
with an empty disk trusted a revoked key until a peer told it, so it was removed ([fleet-state.md](../fleet-state.md)). That
version also compared the files' modification times to tell which of two nodes was stale. They are not needed: a current file
lists only current nodes, which list it in turn. A node of 0.1.0 that had no peer at all is not recognized as revoked.

**Test.** `FleetCommandTest.ReturningNameGetsNewKey`, `RevokedKeyIsReplacedUnderAnotherName`; the case `data-revoked-key-returns`.
