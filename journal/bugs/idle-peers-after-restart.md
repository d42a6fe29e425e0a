# A restarted post could not reach idle peers behind NAT (HANG100), and a large gateway throttled its own peers (MISS80)

**Found by** a tester (a model), in the simulator and with a real gateway.

**Cause.** A post learns the endpoints of peers behind NAT, and forgot them at a restart. An idle peer of a large hub or on a metered link pings only every 20 to 25 s.
Apart from that, the key agreement budget for unknown sources admitted 1,200 peers at once and then 240 a second, whatever the number of peers.

**Fix.** The daemon saves the learned endpoints, and sends initiations there after a start. They have a rate of their own: the link's budget is for a medium of mutual peers, and
would need 5 s for 1,000 waiting commands. Both key agreement budgets grow with the number of peers. Failures keep their fixed limit, so a flood gains nothing.

| Simulated; from the first command after the restart to its first delivery | Before | After |
| --- | --- | --- |
| 1,000 idle peers, commands at 1 Hz | 18 s | 1.05 s (3 seeds) |
| 10 idle peers on a metered link | None arrived in 8 s | 0.04 s |
| 3,999 peers with positions | 13 s | 1.05 s (1 seed) |

The last row has both changes. The larger budget alone gave the same 1.05 s in the tester's run.

With a real gateway and 1,000 idle peer engines in one other process (35 ms and 10% loss each way, a busy host), commands at 1 Hz began 0.3 s after the daemon's launch. Half of the peers had one 1.7 s after
the launch, and all after 2.9 s, in each of three restarts. Up to 1 s of that is the wait for the next command.

**Rejected.** The post could send the 4-byte "unknown session" message instead, and save the key agreements. It names a session index, which changes at each rekey, so the file would
be rewritten constantly and often be stale.

**Wrong at first.** A timer in the engine saved the endpoints. Its wake-ups changed the course of simulations that have no restart, so the driver now asks for them. A test with real
daemons then failed one time in four: the file was read before the link was up, and nothing ran the peer afterwards. The simulator now starts in that order too.

**Test.** The scenario `restart-post-idle-metered`, `KestreldPairTest.RestartedNodeSendsAHandshakeToTheEndpointThatItLearned` and
`HandshakeFloodTest.AllPeersOfALargeGatewayConnectAtOnceFromUnknownSources`. `scale-restart-idle-peers` has the 1,000 peers.
