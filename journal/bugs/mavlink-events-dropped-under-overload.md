# Overload by telemetry dropped acknowledgements and rare state

**Found by** an independent tester (a model): with state at 1.4 times a radio's rate, 3 to 15 of 30 `COMMAND_ACK` arrived, and positions
had gaps of 13 s.

**Cause.** Two rules shed a flow. Its queue thins state by kind, and its sender drops any packet that has waited half of its deadline.
The sender's rule came first. On a radio, a packet that left the queue within a pass had not yet been given the extended deadline, so it
was stale at 250 ms while the queue waited for 500 ms. On other links the two thresholds are within a few milliseconds.

**Failed attempt.** The sender's threshold was raised to two thirds of the lifetime. That fixed the radio, and cost up to 40% of the
packets when every message has its own key, because they then start too late to arrive.

**Fix.** A packet gets its extended deadline when the sender takes it. The sender drops no event that waited in the queue, and once it has dropped
anything, the queue thins at half of its usual wait until the overload ends.

**Left.** On a UDP link of a few hundred kbit/s, the position class also queues in the link. With 300 ms of delay, or at several times the
link's rate, most packets then arrive too old, whatever their kind (`overload-positions-queue-in-thin-link`).

**Test.** `MavlinkDeadlineTest.OverloadByStateKeepsEventsAndRareState` and `OverloadByDistinctStateKeepsEventsAndFillsTheRadio`; the case
`traffic-mavlink-events-dropped-on-overloaded-radio`.
