# Uploads to a revoked peer delayed those of other clients

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** Beside twelve such clients, an upload took 12 to 15 s instead of 0.2 s.

**Cause.** A request kept its body's share of the load budget while it waited for the look-up.

**Fix.** It waits before its body is loaded. [One demand](../peer-demand.md) has the design and its costs.

**Tests.** `PeerLookupTest.UploadsThatWaitForALookupDoNotDelayAnother`. Cases: `store-look-up-delays-other-uploads`.
