# TAK markers, shapes and deletions were thinned like positions

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** 5 or 6 of 20 distinct map events crossed a forwarder.

**Cause.** All events without a key counted as one object, and the [count of
senders](network-ephemeral-ports-thin-positions.md) was wrong.

**Fix.** A TAK event that is no track, and a MAVLink transfer, have the level that is never thinned.

**Tests.** `GroupReachTest.LargeFleetThinsTracksButNoMarkers`. Cases: `client-group-markers-thinned`.
