# A revocation reached some nodes late while the post was dead

**Found by** the audit. It took 11.7 s there, and 9.2 s in one of 36 simulations of 60 nodes.

**Cause.** In the simulation, none of a node's peers had drawn it among the three that each tells at once. The audit's
own case was not traced.

**Fix.** A node asks for the policy when the link key excludes one of its peers. The slowest of those simulations
without a partition then took 3.3 s ([group-exclusion.md](../group-exclusion.md)). It costs such a node one message a
second, ten at most.

**Test.** `RevocationTest.ANodeWhosePeerTheLinkKeyExcludesAsksForThePolicy`.
