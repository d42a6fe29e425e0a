# A closed inbox did not seek its sender

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** After a power loss, five unread messages stayed unreadable for 60 s on LTE with new addresses, and
one for 480 s behind a relay.

**Cause.** A closed inbox waits for the sender's watermarks, but started neither a look-up nor a route search.

**Fix.** It is held data, which both follow. [One demand](../peer-demand.md) has the design and its costs.

**Tests.** `ConnectionDemandTest.ListsWhatNeedsAnAnswerFromThePeer`,
`StoredDemandTest.FindsARouteAfterEitherEndHasRestarted`. Cases: `store-inbox-stays-closed-after-two-reboots`,
`record-relayed-inbox-stays-closed`.
