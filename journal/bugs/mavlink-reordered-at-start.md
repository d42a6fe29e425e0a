# Unaligned MAVLink that starts inside a frame was reordered

**Found by** an independent tester (a model): over a radio and a satellite, the first four 32-byte datagrams of a serial
bridge arrived 300 ms late.

**Cause.** Until the parser has seen three frames in a row, the flow is `default`, which takes the satellite. It then
becomes `position`, which takes the radio.

**Failed attempt.** The position flow waited until the earlier datagrams were acknowledged, as after a reload. That kept
the order, but the wait outlasted the deadline, and about 430 ms of the stream was dropped in place of the four
datagrams.

**Fix.** A flow on a MAVLink port is `position` for its first 1,120 bytes, which hold the end of any frame and three more.
A limit of 16 datagrams, which recognition had, is too little for a bridge that sends a few bytes at a time.

**Cost.** Other traffic on those ports has a deadline for its first 1,120 bytes, and then changes class.
`DoesNotRecognizeOtherContentOnItsPorts` expected `default` from the first byte, and now checks that boundary. A ground
station's stream that starts inside a frame still moves to `command` once, as any flow does when it shows a controller.

**A regression.** Under loss, another protocol's first `default` datagrams overtook its `position` ones that awaited a resend: in 21 of 30 flows at 30% loss.
They now wait for those, as after a reload. That wait drops nothing here, because `default` has no deadline (`MavlinkPortOrderTest`).

**Test.** `MavlinkFlowTest.GivesOneClassToShortDatagramsThatStartInsideAFrame`; the case `deadline-mavlink-reordered-at-start`.

**Case.** `traffic-other-protocol-on-mavlink-port-reordered`.
