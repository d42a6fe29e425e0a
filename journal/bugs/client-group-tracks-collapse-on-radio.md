# A member on a radio got no track once forwarded tracks exceeded the radio

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** 0 of 800 reports arrived in time, against 505 if the post sent them itself.

**Cause.** A forwarded packet had a whole new deadline in the hop's queue, and no supersession key.

**Fix.** A track carries an object id, which costs 4 bytes, and a forwarder's queue holds it only until the route's
deadline. Counting the packet's age toward the hop's deadline was tried first and still delivered none: a radio's own
deadline is extended, so they arrived after 1.2 s.

**Tests.** `GroupReachTest.MemberOnAnOverloadedRadioKeepsGettingForwardedTracks`. Cases:
`client-group-tracks-collapse-on-radio`.
