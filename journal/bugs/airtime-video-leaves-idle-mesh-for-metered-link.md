# Video left an idle mesh for a metered link

**Found by** an independent tester (a model), in [the airtime changes](../airtime.md).

**Cause.** On a mesh of several hops, a turn costs 110 ms as a precaution. A metered link costs only 60 ms.

**Fix.** That price does not apply to a peer with a metered direct path. Its video still yields to a measured queue.

**Test.** The case. No gating test covers it.
