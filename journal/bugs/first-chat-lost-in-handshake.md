# A chat message that waited for a handshake was dropped early

**Found by** an independent tester (a model): 0 of 3 first messages reached an idle peer behind a relay, where connecting takes 1 s.

**Cause.** Packets that wait for a session expired at `deadline_ms`, also those whose deadline is `max_deadline_ms`.

**Fix.** Both places ask `Classification::has_max_deadline`.

**Test.** `ClientTrafficTest.AlertWaitsForAHandshakeLongerThanATrack`; the case `traffic-first-chat-lost-to-idle-relayed-peer`.
