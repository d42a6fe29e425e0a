# A vehicle's commands overtook the rest of its signed flow to a group (WRONG105)

**Found by** an independent tester (a model). At 20% loss, two commands a second to a gimbal overtook 9 of 1,200 frames.

**Cause.** A member refuses a command under a group key, so that datagram went by unicast in the `command` class, and the rest was broadcast.

**Fix.** The command keeps its flow's class and its sequence number in the group's stream, but only the sender's own copies carry it. A member accepts a command from those alone, and merges it in order.
Such a command has the deadline of `position`, as it has in a vehicle's flow to one peer.

The design had been set aside because listeners would take the gap for loss. They do so only if the copy never comes. Sending the whole flow by unicast would also keep its order, but above
the rate of unicast copies some members would get no telemetry at all.

A copy is usually quicker than the repeats before it. Without waiting for those, members behind a gateway lost 16% of the telemetry (2,048 of 2,430 frames, with a command in every tenth). With it they lose none.

**Tests.** `GroupMavlinkTest` and `GroupRepeatTest.AListenerRefusesARepeatedCommand`. Three classifier tests had demanded the `command` class, and now demand the own copies.

**Case.** `traffic-multicast-signed-mavlink-reordered`.
