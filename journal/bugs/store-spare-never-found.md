# A spare with a new key was never found

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** In a cellular fleet of more than `idle_peers` nodes, a confirmed message to a spare expired although
the spare was connected to the post. 12 of 12 nodes that knew the old key failed to reach it in 70 s.

**Cause.** A known peer was looked up only by its key, which the post had dropped, and a name or an address only while
it was unknown.

**Fix.** A look-up names the key, the name and the prefixes together. [One demand](../peer-demand.md) has the design and
its costs.

**Tests.** `StoredDemandTest.FindsASpareWhoseOldKeyIsNotRevoked`, `HiddenPeerTest.TrafficFindsASpareWithTheOldAddress`.
Cases: `store-spare-never-found`, `member-spare-not-found-in-large-fleet`.
