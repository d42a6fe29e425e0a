# A member refused 1 to 2% of an unaligned multicast MAVLink flow

**Found by** an independent tester (a model), on a lossless link.

**Cause.** A member refuses a command under a group key, and judges each datagram alone. Payload bytes near the end of one passed for the start of a command.

**Fix.** After bytes of no frame, only a whole command counts. The sender applies the member's test too, and sends what still matches as a command, so nothing is refused.

**A regression.** The sender first applied that test on every port, and a reviewer (a model) showed that it then reordered datagrams that no member would refuse
(`traffic-multicast-telemetry-overtaken-on-other-port`, `SenderDivertsOnlyTheMulticastDatagramsThatAMemberWouldRefuse`).

**Cost.** On MAVLink's ports, up to 0.15% of such datagrams take the `command` class, and can overtake others. A member does not find a command that follows other bytes and ends in the next datagram;
it never found one that is cut inside its header.

**Tests.** `FlowStartTest.MemberRefusesNoDatagram...` and `MemberFindsACommand...`.

**Case.** `traffic-multicast-unaligned-mavlink-refused`.
