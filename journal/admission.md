# Admission and discovery with certificates

## The problem

[Certificates](certificates.md) say who may be a peer. The engine still took its peers only from the configuration, by a reload that touches every peer, and
needed an endpoint for each. The targets: a guest reaches the post and a neighbor within 5 s with no edit elsewhere, 250 nodes that boot together can each reach
any other within 10 s, and an unknown sender cannot delay commands.

## The design

**The registry.** Every shard must give a peer the same identifier, and a reload can race with an admission. So the engine never inserts a peer by itself. The primary
shard checks the signature and posts a `RegistryChange` to the driver, which passes it to all shards in order with the reloads, and tells the store and the file channel
before a channel can open. Applying a change reads no clock, and checks the revocations again. An addition touches no other peer. A removal, a replacement or a shared
prefix takes the path of a reload inside the engine, since it is rare and that path already ends sessions and replaces group keys.

**The exchange is a pull.** A request has a cookie and an offset, and gets exactly one piece of the certificate. That one rule gives the cookie check, the splitting for
a 250-byte serial frame, and pacing on a radio without a send queue. It has no timer: an initiation, a query or the list of heard nodes repeats it. The same frames
cross a relayed route, whose return hops replace the source address.

**Signatures are checked on the data plane,** against the first design. A check costs about as much as accepting a handshake, which already happens there under a budget.
A worker thread would have needed a second implementation in the simulator.

**Endpoints are hints.** Nothing that says where a node is can be authenticated, since a certificate is public and a node's key cannot sign. A hint fills a link that has no
live path, and the handshake and the path challenge decide. A record from a peer names the link by the sender's path id, because two nodes need not name a link alike.

**A look-up is ARP plus a directory.** The broadcast needs no post, and the directory crosses LTE and several hops. The node that answers sends each side the other's
record, which is all that NAT traversal needs: both then send initiations.

**Idle peers come from listings.** Relays need neighbors and groups need every member before any packet asks. A node sends a Bloom filter of what it knows to one peer, and gets
up to eight records. Unless it has groups, it gets only posts from a node with more than `idle_peers` connections.
A large fleet's neighbors come from announcements.

## Options that lost

| Option | Why not |
| --- | --- |
| The certificate inside the initiation | It exceeds a serial frame, costs a signature check before any cookie, and the initiator still needs the responder's key. |
| Trickle's suppression | It hides the very nodes that a listener lacks, and at a common boot nobody knows the count. An interval proportional to the nodes heard gives the same constant sum, and each node is heard once in the first second. |
| Ask each announcing node for its certificate at once | Each announcement among 250 nodes would get 249 requests. The heard nodes wait in a table, and are asked at a rate that falls with their number. |
| The higher serial wins a name | Another agency could sign `post-1` with a large serial, and displace the post. The order of `authority_files` decides first. |
| Pin every certified peer of a small fleet | A guest that left would be sought, and shown as lost, forever. A peer is sought only while it has been heard or reached recently. |

## Results

All in the simulator, unless stated. `certificates-large-fleet`: 250 nodes boot on one Wi-Fi mesh, and at 1 s 500 random pairs and six command streams start.

| Change, each on top of the previous | Commands on time from 2 s | The medium |
| --- | --- | --- |
| The first version | 0% | Collapses in the first second, and its queue grows without end |
| Count the nodes for 1 s before any request; give the overhead budget the number of nodes heard; ask the directory only from a look-up's second attempt | None until 3 s, all from 4 s | A queue of 1.3 s at the post |
| Space the requests for the post's certificate 2.5 times as widely | The same | The same |
| Look-ups without commands also wait for the node's first turn | 64 to 83% until 4 s, all from 5 s (three seeds) | 0.2 to 0.4 s |
| Spread those turns over 25 ms for each node, not 15 ms, and let the handshake with the post pass those with idle neighbors | 100% on nine of ten seeds, and 99.5% | Under 75 ms |

The first version paced by the number of nodes heard, which is near 0 at a boot, and by the number of peers, which is too. The third row was a wrong guess: the post was not
overloaded by its own contacts. The medium was, by 250 new pairs a second, and a saturated Wi-Fi medium gives the post no more turns than any vehicle.
With 15 ms, one of six seeds also delivered 16 commands late. With 25 ms, no position is older than 7 s when counted from 2 s, so every pair is connected within 9 s of the boot.

`certificates-membership`, twelve seeds: the slower of a guest behind a relay and a vehicle behind NAT has its traffic in both directions after 0.8 to 1.8 s. No packet of the
revoked vehicle passes that was sent over 7 ms after the post got the policy.

`fleet-smoke` for 20 s with `certificates = true`, a guest that joins and a vehicle that is revoked at the post while it sends to all 53 nodes:

| Run | Join | Revocation | Commands on time, worst pair |
| --- | --- | --- | --- |
| Simulator, ten runs, half of them with mesh broadcasts | 0.8 to 2.0 s | 0.33 to 0.64 s | 100% |
| 55 real daemons on 8 cores of a busy host, three runs | 1.6 to 1.8 s | 0.41 to 0.55 s | 100%, 100% and 99.89% |

The last figure is one command, in a run in which the emulator stalled twice; its cause was not traced. Two of the real runs missed the scenario's bound on the worst video stream,
with 73 and 74% against 80%. No real run with configured peers was made beside them. The 90th percentile of the daemons took 30 MiB. One daemon that has restored 1,000 certificates,
and reaches none of those peers, peaks at 36 MiB and uses 0.8% of a core.

Without those two nodes, 92.0 to 97.1% of the video is decodable in the first 16 s with certificates, and 94.1 to 97.8% with configured peers; it is lower on each of five seeds.
The likely cause is that all 1,378 pairs connect in that time, and not the 200 that have traffic.

At first every node asked for `idle_peers` records at any size. `scale-idle-hub` with certificates (1,000 vehicles on LTE) then did not finish within 100 s of wall time, as the vehicles
sought 64 connections each. With only posts listed it takes 13 s, and the link carries 211 packets a second, within the bound for configured peers.

**A look-up first went only one hop.** In a division whose crews have no LTE, a crew several hops from its drone learned of it only when they drifted together, after 12 to 22 s.
Now a node without a post in reach starts a search, which neighbors pass on over their sessions. A broadcast flood would cover a dense mesh with fewer frames, but anyone could start
one, and its answer has no way back. In a chain of eight nodes the certificate arrives within 2 s, and the nodes in between do not admit it.
