# Each request for a revoked peer's inbox took 3 s

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** 5 stored messages were read in 30 s, against 200 in 1.6 s before the revocation.

**Cause.** Each request for a name that was no peer waited for a look-up.

**Fix.** A request that the store can answer does not wait. [One demand](../peer-demand.md) has the design and its
costs.

**Tests.** `PeerLookupTest.StoreAnswersForARemovedPeerWithoutALookup`. Cases:
`store-removed-peer-inbox-waits-for-look-up`.
