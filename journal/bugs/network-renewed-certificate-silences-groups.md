# Members without a session dropped a renewed node's group packets

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** 60 s after a renewal that added a prefix, a member two hops away got 0 of 100 voice packets from it,
as `wrong_source`.

**Cause.** Only a session showed that a certificate had changed.

**Fix.** A group packet that is refused for its source starts a look-up of its origin. [One demand](../peer-demand.md)
has the design and its costs.

**Tests.** `HiddenPeerTest.MemberWithoutASessionLearnsOfANewPrefix`. Cases:
`network-renewed-certificate-silences-groups`.
