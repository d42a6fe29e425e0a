# MAVLink messages were delivered after the deadline of their class

**Found by** an independent tester (a model): after a 1.2 s pause of the receiver, 36 messages in the command class
arrived up to 1,201 ms old over mesh and LTE, under an explicit rule.

**Cause.** Heartbeats, requests and unknown messages were marked as able to wait until `max_deadline_ms`, so that they
could cross a thin radio. The mark applied on every link and under every rule.

**Fix.** A rule gives its packets the class's deadline. In the command class the mark applies only while radios are the
only paths, and under a rule only to a packet whose airtime makes the radio slow. A vehicle's events have the deadline
of positions.

**Left.** Without a rule, a ground station's heartbeats and requests may still wait on a lone radio. A burst of ten
requests takes a 23 kbit/s radio more than 80 ms.

**Cost.** An acknowledgement of a vehicle no longer survives an outage of more than 500 ms.

**Test.** `MavlinkDeadlineTest`.
