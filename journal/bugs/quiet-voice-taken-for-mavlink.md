# A call on a MAVLink port that started quietly was taken for MAVLink

**Found by** an independent tester (a model): G.711 with DSCP EF on port 18570 became `position` after four packets.

**Cause.** Silence is a run of 0xfe, which parses as frames of a known message, and three frames in a row identified a flow without a checksum.

**Fix.** RTP with a voice DSCP is not parsed as MAVLink.

**Rejected.** Requiring sequence numbers that grow fails behind a router, which interleaves senders.

**Test.** `MavlinkFlowTest.DoesNotTakeASilentCallOnItsPortsForMavlink`; the case `traffic-quiet-voice-taken-for-mavlink`.
