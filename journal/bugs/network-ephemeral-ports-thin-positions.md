# One sender with a socket for each position thinned everybody's

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** In a fleet of four, a listener got 3 of 60 positions of another sender.

**Cause.** Forwarders counted the flows of the last 40 s as sending nodes. Beyond 256 flows, the origin also took all
further ones for one object.

**Fix.** They count origins. An object is a track's id or a flow, whichever stream carries it.

**Tests.** `GroupReachTest.SocketForEachPositionThinsNoOtherSender`. Cases: `network-ephemeral-ports-thin-positions`.
