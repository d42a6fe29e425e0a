# A vehicle's commands overtake the rest of its signed flow to a group

**Open.** Found by an independent tester (a model). At 20% loss, two commands a second to a gimbal overtook 9 of 1,200 frames.

**Cause.** A member refuses a command under a group key, so that datagram goes by unicast in the `command` class, and the rest is broadcast.

**Not attempted.** Sending the whole flow by unicast would keep its order, but above the rate of unicast copies some members would get no telemetry at all. Keeping the command in
the broadcast stream needs a sequence number that only a unicast copy may fill, which listeners would take for loss.

**Case.** `traffic-multicast-signed-mavlink-reordered`.
