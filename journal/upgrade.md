# Upgrading a running fleet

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

## The run from 9ef4fe4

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

## The run from ba2e32f

An independent tester (a model) upgraded a post and six engines to e72022e. Each node had its own network and mount namespaces, the default
paths, and two links. The old `kestrel fleet` wrote the configurations, and one engine had no configured endpoint. The daemons were started
directly, so the package and systemd were not part of the test.

Each of the 12 directions had 50 acknowledged messages, 50 delivered and unread, 50 expired, one of 4 MiB, and 150 more behind it. Each outbox
got 30 files: 10 were delivered and taken, 5 delivered and unread, and the others were sent at 600 kbit/s, one of them with 30 MB. So about 1,600
messages and 170 files were unfinished at the upgrade. One stream in each direction was posted and read throughout, and one `kestrel send` was running.
The daemons were replaced 2 s apart, every third after SIGKILL. All were restarted once more at the end, to show any second copy.

| First upgraded | The post's role (step 4 of the changelog) | Messages, each once, in order and with its id | Outbox files, each once and equal |
| --- | --- | --- | --- |
| The post | The new `kestrel fleet`, then a reload | 4,814 of 4,814 | 360 of 360 |
| Three engines | The new `kestrel fleet`, before the restarts | 4,681 of 4,681 | 360 of 360 |
| The post | Edited by hand | 4,809 of 4,809 | 360 of 360 |
| Three engines | `certificates = false` | 4,706 of 4,706 | 360 of 360 |
| The post, to 0527180 | The new `kestrel fleet`, then a reload | 4,904 of 4,904 | 360 of 360 |

- No message was marked as a possible repeat or as following a gap. The expired ones arrived after `kestrel bulk retry`, and a repeated key of a message in each state got its first id.
- The old configurations passed `kestrel check` unchanged, and about 20 documented command lines succeeded. About 500 JSON fields, metric names and command options all remain.
- The tests of ba2e32f for its recipes, ping, TCP, video, the outbox, `kestrel send` and a MAVLink session pass unchanged with the new programs.

Two things were wrong in e72022e, and are fixed in the last run:

- **The running `kestrel send` never ended**, in the first four runs. The file protocol had changed under the same version number, and the old command waited for the peer. Run again, it delivered the file once. It now exits with an error, and the changelog has that step.
- With certificates, `kestrel fleet` warned that group members who are not peers do not hear each other, although they did.
