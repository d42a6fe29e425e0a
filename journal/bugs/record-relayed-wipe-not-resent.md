# A wiped receiver behind a relay did not get its unread message again

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** The sender reported the message as `delivered`, and never contacted the wiped receiver.

**Cause.** The route search had its own list of needed peers, which lacked those with delivered data.

**Fix.** It reads the peer's demand. [One demand](../peer-demand.md) has the design and its costs.

**Tests.** `StoredDemandTest.FindsARouteAfterEitherEndHasRestarted`. Cases: `record-relayed-wipe-not-resent`.
