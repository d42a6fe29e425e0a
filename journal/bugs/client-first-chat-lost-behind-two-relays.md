# The first packet to a stranger behind two relays never arrived

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** One TAK chat message or `default` datagram along a chain of four nodes was lost in 12 of 12 runs, and
no counter rose.

**Cause.** The tester suspected that the demand ended before the search did. That is so on long routes, but usually no
search began at all. A search starts after a peer's pass, at most once in 20 ms. The packet's pass followed that of the
admission more closely, and a peer without any path had no later one. The search then also waited 1.5 s for direct paths
that did not exist.

**Fix.** A peer with waiting packets and no connection runs every 50 ms. A held packet is a demand until its deadline,
or for 10 s, and is counted when it expires. Without an endpoint, the search starts after 200 ms. [One
demand](../peer-demand.md) has the design and its costs.

**Tests.** `DemandTest.FirstPacketReachesAStrangerBehindRelays`, `FirstChatMessageCrossesTwoRelaysWithinItsDeadline` and
`PacketThatExpiresWithoutASessionIsCounted`. Cases: `client-first-chat-lost-behind-two-relays`.
