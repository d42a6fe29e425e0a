# Overload by telemetry dropped acknowledgements and rare state

**Found by** an independent tester (a model): with state at 1.4 times a radio's rate, 3 to 15 of 30 `COMMAND_ACK` arrived, and positions
had gaps of 13 s.

**Cause.** Two rules shed a flow. Its queue thins state by kind, and its sender drops any packet that has waited half of its deadline.
The sender's rule came first. On a radio, a packet that left the queue within a pass had not yet been given the extended deadline, so it
was stale at 250 ms while the queue waited for 500 ms. On other links the two thresholds are within a few milliseconds.

**Failed attempt.** The sender's threshold was raised to two thirds of the lifetime. That fixed the radio, and cost up to 40% of the
packets when every message has its own key, because they then start too late to arrive.

A second attempt made the queue thin earlier once the sender had dropped something. It kept the events, but left the same race for
[TAK tracks](tracks-starved-under-overload.md).

**Fix.** A packet gets its extended deadline when the sender takes it. Only the queue judges the packets that it holds: while the backlog is long, it
thins recently sent state at 3/8 of the time that the link leaves, drops any state at 5/8, and keeps events.

**Left.** On a UDP link of a few hundred kbit/s, the position class also queues in the link. With 300 ms of delay, or at several times the
link's rate, most packets then arrive too old, whatever their kind (`overload-positions-queue-in-thin-link`).

**Test.** `MavlinkDeadlineTest.OverloadByStateKeepsEventsAndRareState` and `OverloadByDistinctStateKeepsEventsAndFillsTheRadio`; the case
`traffic-mavlink-events-dropped-on-overloaded-radio`.
