# Floods of a recorded handshake

**Found by** an independent tester (a model). Repeats of one initiation stopped the commands of an established session for up to 1.8 s. Repeats of a peer's old initiation from one port kept a vehicle behind NAT out for 15 s.

**Cause.** The token buckets admitted 6,000 and 8,000 failing key agreements at once, on the data plane. A source was charged only for a forged message, not for an authentic but superseded one, and a known source never.

**Fix.** Every message that costs a key agreement and starts no session is a failure, charged by its multiplications. Failures have a bucket of their own, of 300 multiplications. A configured endpoint has the limit for one port too.

**Cost.** A flood from many addresses empties the bucket after 300 multiplications, not 6,000.

**Tests.** `HandshakeFloodTest`. `SessionTableTest.UnknownSourcesHaveASeparateBudget` asserted the burst of 6,000, and now asserts 300.
