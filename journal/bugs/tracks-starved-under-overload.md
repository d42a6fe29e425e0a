# Under overload the same TAK tracks were starved, or none arrived

**Found by** an independent tester (a model). Of 60 tracks in a burst each second on 128 kbit/s, 28 never arrived. Spread over the second on a link with
300 ms of delay, under 1% of the reports arrived.

**Cause.** The queue recorded a track as sent, and the sender then dropped it as stale, so the order never rotated. On a long link the sender's rule,
which ignores the delay, never applied: each track left just before its expiry, and the link's queue made it too old.

**Fix.** The queue drops a track that has waited half of the time that the link's delay and queue leave, while the backlog needs over a quarter of
that time. The sender drops none that the queue has passed.

**Left.** With 300 ms of delay, steady overload now uses 17 to 44% of the link in the test's loads, where it used 0 to 4%. The rest still waits too long
in the link, as in [the MAVLink case](mavlink-events-dropped-under-overload.md).

**Test.** `ClientTrafficTest.TracksThatExceedALinkTakeTurns`; the cases `traffic-track-burst-starves-same-tracks` and
`traffic-tracks-collapse-on-overloaded-satellite`.
