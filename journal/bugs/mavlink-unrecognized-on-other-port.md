# MAVLink on another port was recognized only if a heartbeat started a datagram

**Found by** an independent tester (a model): stick input to port 5760 stayed in `default`, because each heartbeat followed it in one datagram.

**Cause.** Only the first frame was tested.

**Fix.** Every frame from the datagram's start is tested.

**Rejected.** A search at each offset would recognize a serial bridge sooner. But it finds a heartbeat in any transfer of a telemetry log,
and in random bytes about once in 10^9 full datagrams. A bridge is recognized once a cut falls between two frames before a heartbeat.

**Test.** `MavlinkFlowTest.RecognizesAHeartbeatBehindOtherFramesOnAnyPort`; the case `traffic-mavlink-unrecognized-on-other-port`.
