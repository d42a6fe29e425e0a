# After a talker's reboot, a listener behind a relay heard nothing for 5 to 7 s

**Found by** an independent tester (a model), with ten or more peers switched off.

**Cause.** A node learns a peer's groups over a connection, so its group packets were no demand for an unconnected peer. The search for a route was the idle one, which all offline peers share.

**Fix.** For 5 s from its first group voice, a node seeks each peer that it has not met as it would for a position. In virtual time the gap fell from 6.4 to 1.9 s with 10 offline peers, and from over 10 to 3.7 s with 50.

The demand of voice was not used, because its searches are outside the overhead budget and most such peers are switched off.

**Cost.** Once for each start, up to 8 s of handshakes and relay queries for offline peers, also on metered links.

**Not changed.** A listener holds the first packet of a stream whose start it has missed until just before its deadline, because `StreamMerger` waits for the earlier ones.

**Tests.** `GroupRestartTest`, and the case `network-group-voice-misses-relayed-member-after-restart`, in which the gap is now 1.1 s.
