# Unaligned MAVLink that starts inside a frame is reordered (open)

**Found by** an independent tester (a model): over a radio and a satellite, the first four 32-byte datagrams of a serial
bridge arrived 300 ms late.

**Cause.** Until the parser has seen three frames in a row, the flow is `default`, which takes the satellite. It then
becomes `position`, which takes the radio.

**Failed attempt.** The position flow waited until the earlier datagrams were acknowledged, as after a reload. That kept
the order, but the wait outlasted the deadline, and about 430 ms of the stream was dropped in place of the four
datagrams.

**Left to try.** Treat a flow on a MAVLink port as `position` while it is being recognized.
