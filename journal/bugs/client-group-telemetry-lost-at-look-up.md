# Group packets were dropped when a member learned their sender's certificate

**Found** by an independent tester (a model): five datagrams behind a gap counted as `wrong_source`.

**Cause.** A waiting packet kept the "unknown peer" that it had on arrival, which no longer matched the source's route.
A packet that arrived during the look-up of a second gateway was dropped at once.

**Fix.** The sender is resolved at delivery, and a packet waits for the look-up. See [the design](../group-receive-path.md).

**Tests.** The case, and `UnknownGatewayTest.APacketWaitsForTheCertificateOfItsGateway`.
