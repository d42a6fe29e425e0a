# Upgrading a running fleet of 9ef4fe4

## A peer of another protocol version

Versions 1 and 2 cannot connect. The handshake counted as malformed, so an upgraded node showed "never heard", and its remedy
named keys and ports.

| Option | Verdict |
| --- | --- |
| Speak both versions | Keeps the replaced deadline rules and multicast formats |
| Answer with a rejection | 9ef4fe4 could not read it |
| Probe with an initiation of version 1 | Also finds a silent peer, but doubles the handshakes to every absent node |
| Read the version from the peer's own initiation (chosen) | No new message, and it is authenticated before the version is read |

An initiation can be replayed, so it is ignored while the peer is reachable, and forgotten after 120 s or a handshake. A peer
that knows no endpoint of this node sends none. It remains "never heard", whose remedy now also names the release. A node of
9ef4fe4 shows an upgraded peer as lost.

## The run

A post and six engines in namespaces, on 20 Mbit/s links, with the programs and the generated configurations of 9ef4fe4. One
engine had no configured endpoint. Each engine posted 300 keyed messages: 50 acknowledged, 50 delivered and unread, 50 expired and
150 stored. Each outbox got 30 files, and 66 of the 180 were unfinished (one file of each engine had 30 MB). The daemons were then
replaced, some after SIGKILL. One run began with the post, and one with two engines.

| Check | Both runs |
| --- | --- |
| Status and doctor name every old peer | After 1.0 s |
| Messages | 1,800 of 1,800, once, in order and with their ids; the expired ones after `bulk retry` |
| A repeated key of a message in each state | 200 with the first id |
| Files | 180 of 180 equal, and no second copy |
| JSON fields, metric names and command options of 9ef4fe4 | 371 of 371 remain |
| The new `kestrel fleet` on the old directory, then a reload | Keys unchanged, roster 1 on each engine, and pings pass |

The tests of 9ef4fe4 for its seven recipes, the outbox, `kestrel send`, ping, TCP and video pass with the new programs. One
expectation was changed, as the changelog says: a vehicle's heartbeat counts as `position`.

Two things were not in the changelog. A migrated store has no commit number, so its inbox is closed until each sender is upgraded too.
The new `kestrel status` refuses a daemon that has not been restarted.
