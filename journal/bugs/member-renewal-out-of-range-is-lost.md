# A certificate that was reloaded during an outage did not reach the peers

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** 45 s after a promoted node had returned, its peers still had its old role. A demoted pilot kept
commanding.

**Cause.** The request for a handshake lapsed after 3 s, and the old session resumed.

**Fix.** Handshakes repeat until the session is newer than the renewal. [One demand](../peer-demand.md) has the design
and its costs.

**Tests.** `HiddenPeerTest.RenewalDuringAnOutageReachesThePeer`. Cases: `member-renewal-out-of-range-is-lost`.
