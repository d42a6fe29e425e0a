# The first commands to an idle peer wait for a handshake (MISS81, MISS82)

**MISS81 is fixed.** It was the price of [peers on demand](../peers-on-demand.md), and a regression from ba2e32f. Among 90 mutual peers on a 30 ms mesh, 40 pairs
start 3 s of commands after two idle minutes. ba2e32f delivers all of them. With 64 idle connections, 0.8% were missed, and 4% on the worst pair (one seed each).

**Cause.** A handshake takes one round trip, and the command a further half, which is 90 ms on this link.

**Fix.** A node keeps a connection to each of up to 256 `[[peer]]` tables. At any size it also keeps those to the posts, between a pilot and a drone, and to a peer
that has sent or received a command. The case now misses none. `wifi-large-fleet` and `wifi-mass-start` put the same 1.7 to 1.9 Mbit/s on the mesh as before (three seeds each).

**Why not every table.** The overhead budget connects about 140 pairs a second on one medium. That is 4 minutes for 256 mutual peers and an hour for 1,000, so
in a larger fleet a pin would not connect most pairs in time. It would also take a vehicle with 1,000 tables to 73 MiB.

**MISS82 is open.** It is what remains: other pairs of a larger fleet, and of certified peers beyond `idle_peers`. A certified pair also needs a look-up first, of two round
trips. Among 150 nodes with certificates, the case delivers 93.8% of its 3 s of commands, and 92% on the worst pair (one seed). Data in the initiation would save the handshake,
but the receiver could neither refuse a replay nor bound the packet's age.

The responder waits a further round trip for an acknowledgement, since it has no bound on the clocks. But the initiator can send no frame before the response has arrived, which gives one.
With that (the commit "Bound the responder's clock by the handshake"), the case delivered 94.9%, and 93.3% on the worst pair. On a mesh of 5 ms it misses 2 of 6,000 commands, with or without the change (one seed each).
It was removed, because one seed each of `load-sweep` and `allocator-partition` then missed a bound. That may have been chance; their distributions were not compared.

The case cannot pass without earlier state. The sender learns the peer's key after 60 ms at best, and the first command then needs 30 ms more. An answer that carried the certificate would save one of the three round trips, and was not built.

**Cases.** `command-to-idle-peer`, `command-to-unknown-peer`. The route through two unconnected relays is known from the design, and has no case.
