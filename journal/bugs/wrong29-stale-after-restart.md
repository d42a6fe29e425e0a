# A restarted daemon delivered datagrams from before it was killed

**Found by** an independent tester (a model): 20 of 20 `default` datagrams, sent during an outage before the first
handshake, reached the receiver's next run.

**Cause.** Packets that wait for a first handshake went to whichever process answered.

**Fix.** A handshake carries its sender's uptime. A waiting packet is sent only if it certainly entered the tunnel after
the peer's start. A packet that the restarted peer itself answered within a round trip is still sent again.

**Cost.** The uptime takes two of the eight random bytes of the incarnation. A waiting packet from just after the peer's
start is dropped too: within one delay of the link, or within the age of a repeated response.

**Test.** `IncarnationTest.PacketsThatWaitForAHandshakeReachOnlyTheProcessThatWasRunning`.
