# A dead relayed peer read `ok` for over three minutes

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** A crew behind one relay was killed after 35 idle seconds, and stayed connected for 204 s.

**Cause.** The dormant routes of a peer that needed none were never checked.

**Fix.** They are checked whenever they are the peer's only paths. [One demand](../peer-demand.md) has the design and
its costs.

**Tests.** `DemandStatusTest.DeadRelayedPeerDoesNotStayConnected`. Cases: `record-dead-relayed-peer-stays-ok`.
