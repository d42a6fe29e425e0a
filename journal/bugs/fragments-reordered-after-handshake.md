# Fragmented datagrams that waited for a handshake arrived out of order

**Found by** an independent tester (a model), after every restart out of range.

**Cause.** The classifier gives a later fragment its datagram's ports. A held packet was parsed again without them, and took a second flow, which newer datagrams overtook.

**Fix.** A held packet keeps its key.

**Tests.** `HeldFragmentTest`, and the case `traffic-fragments-reordered-after-handshake`.
