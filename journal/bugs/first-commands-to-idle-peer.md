# The first commands to an idle peer wait for a handshake (MISS81)

**Open.** It is the price of [peers on demand](../peers-on-demand.md), and a regression from ba2e32f once that version has connected all pairs.

Among 90 mutual peers on a 30 ms mesh, 40 pairs start 3 s of commands after two idle minutes. ba2e32f delivers all of them. Now 0.8% are missed, and 4% on the
worst pair (one seed each).

**Cause.** A node seeks only 64 idle connections. A handshake takes one round trip, and the command a further half, which is 90 ms on this link.

**Options, not built.** Pinning every `[[peer]]` restores the old behavior, but a vehicle with 1,000 configured peers then takes 73 MiB. With roles in
certificates, a node could pin exactly the peers that it may command or be commanded by.

**Case.** `command-to-idle-peer`. The route through two unconnected relays is known from the design, and has no case.
