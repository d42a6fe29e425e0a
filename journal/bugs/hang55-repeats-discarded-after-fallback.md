# Listeners discarded speech after the talker fell back to its satellite

**Found by** an independent tester (a model). A silent talker lost LTE and spoke 3 s later. Its gateway got 101 packets, and a listener discarded 79 to 101 of the repeats as late.

**Cause.** A repeat gets no extended deadline while the listener has a fast path from the origin. Those paths are idle while the gateway serves the listener, so a
failed one stayed alive until its next probe: 4 minutes for a dormant route, and 25 s on a metered link.

**Fix.** A route whose last relay is the repeater does not count, because the repeater measures that hop with each packet. For any other path, a repeat that is late only because of
that path waits up to 400 ms while the listener pings it.

**Attempt.** Pinging without holding the repeats still lost 22 of 100 packets, because the gateway releases the first 320 ms of speech at once.

**Cost.** A few pings for each listener and fallback.

**Test.** `GroupRepeatTest.SpeechFollowsAFallbackThatPrecededIt` (0 to 55 of 100 packets before), and the case `network-voice-discarded-after-talker-falls-back-to-satellite`.
