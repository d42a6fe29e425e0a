# Distant members got each packet of a LAN with two gateways twice

**Found** by two independent testers (models): 500 of 500 voice packets, and 40 of 40 chat messages, arrived twice.
`client-lan-pair-duplicates-at-distant-member` is the same bug.

**Cause.** The duplicate filter ran only if the member had both gateways' certificates.

**Fix.** It runs for every group packet, and identifies a gateway by its tag. See [the design](../group-receive-path.md).

**Test.** `UnknownGatewayTest.AMemberThatKnowsNeitherGatewayGetsEachPacketOnce`.
