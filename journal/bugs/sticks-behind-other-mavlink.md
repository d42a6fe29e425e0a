# Mission uploads and routed telemetry made stick input late

**Found by.** An independent tester (a model). Version 0.1.0 did not have it.

**How it showed.** On the radio at 20% loss, 1,888 of 2,000 stick packets were on time beside ten mission items a second. Behind a
MAVLink router on an idle mesh, 634 of 1,000 were.

**Cause.** [One class for each flow](../flow-classes.md) put every message of a controller's flow in the command class, in one
order and behind one policer.

**Fix.** Beside a control stream, other senders' unsigned, aligned datagrams go in `position`. While only radios carry commands,
so do the controller's own, except for control, commands, heartbeats and acknowledgements. An autopilot does not count sequence
gaps as a ground station does. A flow that has ever cut a frame is never split, because a whole frame between the halves of
another corrupts it; the earlier rule for large uploads had that fault.

**Attempts and cost.** The first fix sent events in `default`, as 0.1.0 does for most. A second tester showed that none then
arrives while video is shed (`operator-mavlink-requests-starve-beside-sticks`), so they go in `position`. The second fix split the
flow on every link, and the session test then failed its check of order. Order and the sticks' deadline conflict only on a radio,
where 20 requests take 90 ms, so the split now applies only there, and that test checks only that no message repeats, and the order of control
messages, for the unsigned uplink on a lone radio. A signed or unaligned flow cannot be split, and keeps the fault.

**Without sticks.** A later tester found that the split waited for a control stream, so beside `COMMAND_LONG` alone, routed telemetry
filled the policer and 75 of 100 commands arrived on an idle mesh. Other senders now leave any command flow
(`KeepsRoutedTelemetryOutOfTheCommandClassWithoutStickInput`). That fix remembered one sender of commands, and a reviewer (a model) showed that
it split the flow of a ground station that only its heartbeat identifies. The flow now remembers every controller
(`KeepsEveryMessageOfEachControllerInTheCommandClass`).

**Signed routed telemetry.** A receiver keeps one signature timestamp for each sender, so other senders' signed datagrams leave the command class too. They stay
once one has shared a datagram with the controller's, which would overtake them (`KeepsSignedRoutedTelemetryOutOfTheCommandClassUnlessItCouldBeOvertaken`).

**Signed sticks beside an upload.** Most of their misses were a fault of the receiver. Its wait for a gap ended by the deadlines of the first and the last waiting packet. When the
first was a mission item, which may wait, the sticks between them expired. It now ends by the first command with the short deadline
(`SignedStickInputDoesNotExpireBehindAMissionItemAndAGap`).

| Signed 50 Hz sticks on time on the radio, in virtual time | 10% loss, before | After | 20% loss, before | After |
| --- | --- | --- | --- | --- |
| Alone | 100% | 100% | 99.8% | 99.8% |
| Beside ten mission items a second | 95.8% | 99.6% | 91.9% | 97.9% |
| Beside 20 requests every 5 s | 86.7% | 97.2% | 91.1% | 97.0% |
| Beside three RTCM messages a second | 85.4% | 93.3% | 81.8% | 92.2% |

**What is left is the radio's capacity.** Sticks and items take 3,400 of its 7,900 bytes a second. The rest is 56 parity symbols of an item's size, or 2.5 in a stick's window
of 45 ms, in which 2.7 packets need repair at 20% loss. A burst of 20 requests takes 150 ms, and a signed stick cannot overtake it without having the requests rejected, so about six are lost even
without loss.

**Test.** `MavlinkFlowTest.KeepsOnlyCommandsAndHeartbeatsInTheClassOfStickInput`,
`MavlinkDeadlineTest.RequestsDelayNoStickInputAndKeepTheirOrderOnAFastLink`; the cases
`deadline-sticks-lost-during-mission-upload` and `deadline-sticks-lost-beside-routed-telemetry`.
