# Peers on demand

## The problem

A node connected to every peer that it could reach, and kept each connection forever. One daemon with 1,000 absent peers takes 38 MiB, and
with all of them connected 69 to 73 MiB, against a target of 64 MiB for a vehicle. 250 mutual peers on one mesh needed 219 s to connect all pairs.

**A wrong premise.** Those 219 s were taken for the time until any node can reach any other. They are not: a packet already moved its peer to the front of the
handshake queue. In `wifi-large-fleet`, 500 random pairs start 1 s after 250 nodes boot, and every counted packet arrives both before and after this change. What on-demand
connections gain is memory, and an end to the handshakes.

## The design

`[[peer]]` entries promise more than reachability. Status shows each peer, a vehicle keeps the NAT mapping by which its post finds it, relays need neighbors before
anything asks for them, and a group's sender needs a session with each member. So connections are bounded instead of abolished.

| Rule | Reason |
| --- | --- |
| With up to 256 peers, all are pinned | The limit was 64 at first, which [lost commands](bugs/first-commands-to-idle-peer.md). |
| A peer on a link with that few configured peers is pinned | This finds the posts on LTE and satellite without a role or a new key. |
| Members of groups, peers that share a prefix, and the peers of a node with a dashboard are pinned | Each needs the session without unicast traffic. |
| Only an unpinned peer is offered `Feature::kRelease`, and only sessions with it count | A hub whose spokes have no path to it must go on contacting all of them. The spokes have one peer, so none counts. |
| A node seeks idle peers until 64 counted ones are direct neighbors | In a sparse mesh that is never, so relays there work as before. |
| It releases those above 128, after 30 s without traffic | The gap absorbs the connections that others open. |
| Any message in the store, and any kept file, counts as traffic | A delivered message needs the channel too, for its acknowledgement and to learn that its receiver was wiped. |
| A relay that is asked for an idle target sends it handshakes, and does not search itself | Otherwise each query would start 16 further searches. |

The `Peer` object stays, and only its connection and sessions go. Removing it would save about 16 kB for each configured peer at most, which is what an absent peer
costs in the whole daemon. It would reset the peer's counters and replay protection, and the multicast code takes a removed peer for a revoked one. Certified peers are [inserted and removed](admission.md) at run time.

### Ending a connection

A node cannot just drop a connection: the peer's next ping gets "unknown session" and opens it again. Expiry by silence, as in WireGuard, fails because a peer that needs the
connection may ping only every few minutes within its budget. So the node sends a release record, and the peer closes or refuses. No confirmation exists, because the
"unknown session" answer to the repeated request is one. While it waits, the node gives a new packet a new connection, since the old one may be gone.

## What failed

All were found by `ConnectionPoolTest`, with 30 nodes, `idle_peer_count = 3`, and up to 60 seeds.

| Attempt | Result | Change |
| --- | --- | --- |
| Count connections once a second | Both ends released at once, fell below the target, and overshot it again: 1,604 handshake messages in 80 s of an idle fleet | A close lowers the count at once, and a connection triggers a count. No handshakes remain. |
| The same 30 s at both ends | Half of the releases were refused, because the ends note the last packet up to 1 s apart | The peer accepts after 15 s. |
| Close at the timeout, whatever has happened | The peer had closed and begun a new handshake for a packet. Closing destroyed that session: a packet was lost in 7 of 16 seeds | An initiation cancels the release. |
| Leave the initiation when the node stops seeking | Sent again 3 s later, it got the cached response, whose age made a held packet look older than the peer's start: 4 of 40 seeds | The initiation is canceled. |
| Only cancel the release | The next count asked again: 2 of 60 seeds | The initiation also counts as use. |
| Send a waiting ping when the handshake completes | It was not answered, probably because no clock offset is known yet | It waits for a live path. |

## Result

One real daemon with 1,000 configured peers, which are engines in one other process behind a delay of 35 ms and 10% loss each way. It idles for 2 minutes, sends one command to
each peer within 100 s, and idles for 100 s. One run each, on a busy host, before the last change above.

| | `idle_peers` above 1,000, as before | Default |
| --- | --- | --- |
| Connections at the end | 998 | 196 |
| Peak memory after the first 2 minutes | 45 MiB, and still connecting | 45 MiB, and finished |
| Peak memory | 73 MiB | 62 MiB |
| Memory at the end | 69 MiB | 58 MiB |
| Bytes received while idle at the end | 8.4 kB/s | 1.7 kB/s |

196 is the 132 that three shards allow, and probably the first 64, whose test peers had asked for a release and been refused.

## Limits

- A member of a group pins every peer, so it gains nothing until group keys need no pairwise sessions.
- The first packets to an idle peer wait for a handshake, and a command or the start of a video frame may be lost to that.
- If both ends start to send within one round trip of a release, the packets of one are lost as at a restart.
- Where more than 64 peers are in range, two particular relays may not be connected to each other, and a route that needs both is not found. Beacons will solve that.
- A node that sends to all its peers within 30 s holds a connection to each, and the allocator returns little of that memory.
