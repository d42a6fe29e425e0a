# The HTTP server

## Problem

The bulk API is HTTP with long polls. A gateway has one or two waiting inbox readers for each of 40 to 1,000 peers, and
its clients post thousands of messages a second. The same binary runs on a vehicle, where the whole daemon should fit in
32 MiB and 5% of a core. So the server must hold thousands of connections, cost nothing while they are idle, notice a
client that has gone, and bound the memory of 4 MiB bodies.

## Options

Debian 12 has cpp-httplib 0.11.4 and Boost.Beast 1.74. I expected a thread for each connection to fail and wrote the
Beast server first. I then measured it against a small httplib program whose only route sleeps for `timeout_ms`.

Method: three AMD EPYC cores shared with a Python client, on a Unix socket. The client opens N connections, completes
one request on each, stays idle for 3 s, starts a long poll on each, and closes them all. One run each. The Beast
process also holds the real store.

| Server | Connections | CPU while idle | Resident | Threads | Descriptors after the clients closed |
| --- | --- | --- | --- | --- | --- |
| httplib, default pool | stops answering after 31 polls | | | | |
| httplib, a thread for each connection | 80 | 0.28 cores | 10.2 MiB | 81 | 84 |
| httplib, a thread for each connection | 2,000 | all three cores | 62.1 MiB | 2,001 | 2,004 |
| Beast | 80 | below 0.01 | 7.1 MiB | 31 | 11 |
| Beast | 2,000 | below 0.01 | 12.1 MiB | 36 | 11 |

At 2,000 connections httplib starved the measuring script, so that row says only that the cores were saturated.

httplib's pool has one thread fewer than the machine has processors, and a connection keeps its thread. With unlimited
threads, memory is tolerable at 80 connections, but CPU is not: an idle keep-alive connection polls its socket. A handler
also cannot see that its client has gone, so an abandoned poll keeps its thread and descriptor until its timeout.

Beast costs compile time, and code for what httplib includes: routing, timeouts and the accept loop. Only three source
files include it.

## Decisions

**A departed client.** Waiting for readability cannot tell a closed socket from a half-closed one, and
`printf ... | socat` half-closes before it reads the answer. On a Unix socket only a full close raises `EPOLLHUP`, which
Asio reports as `wait_error`. Each connection starts that one wait when it is accepted.

**The store's calls block.** They run on up to 64 threads that start on demand. No thread waits for a peer: a long poll
reads once with a timeout of 0, and again when the store reports its stream. A notification during a read causes another
read, so none is lost. The thread count therefore limits only the size of a group commit.

| Connections posting 200 bytes | Posts a second, three runs | Process CPU for each post |
| --- | --- | --- |
| 1 | 1,231, 1,107, 1,221 | 395-439 µs |
| 16 | 12,895, 13,432, 13,612 | 88-94 µs |
| 256 | 27,504, 28,540, 30,163 | 56-60 µs |

An asynchronous store interface would remove two thread switches from each request. I did not build it, because 27,000
posts a second is far above the need. A read also waits for the commit that it shares a batch with, so one reader of one
stream takes two store round trips for each message.

**Request bodies.** A body over 4 KiB reserves its size from 8 MiB before it is read, and the kernel holds the others
back. Forty simultaneous posts of 4 MiB, 160 MiB in all, peaked at 15.8 to 16.6 MiB resident. An oversize body gets 413
straight after its header. The server then discards input for up to 2 s, because a client that writes everything before
it reads would otherwise see `EPIPE` and no status. *(Replaced: two slow uploads held the whole reservation. See
[slow-clients.md](slow-clients.md).)*

**Inbox responses.** A message's size is unknown until it has been read. Reserving 4 MiB for every read would allow two
reads in each commit. Each read instead reserves a decaying maximum of recent sizes, at least 256 KiB, from another
8 MiB. This bound is not strict: if 32 streams all change from small to 4 MiB messages at once, one round of reads holds
128 MiB. A size limit as an argument of the store's read has since closed that (dependency-review.md).

**Status.** Concurrent requests share one snapshot, so dashboards cannot multiply the engine's work. Peers are
serialized one at a time rather than as one JSON tree. At 1,000 peers a status takes 40 to 44 ms of the server's thread,
which delays bulk requests but no packet.

**Alerts.** I first grouped peers by the text of their P1 warning. The engine's warnings hold each peer's own figures, so
a fleet-wide fade would have given 52 alerts that reorder every second. One alert now names all peers and quotes the worst.

## Switches that are off by default

`node.dashboard` opens a TCP port, which every local user and every page in a local browser can reach, while the control
socket has mode 0600. The listener has its own route table without bulk or ping, and refuses a Host header that is a
domain name, which stops DNS rebinding. It still shows names and endpoints, so the operator turns it on.

`bulk.outbox_directory` lets whoever can write to a directory send as this node, which the control socket's mode would
otherwise prevent.

## Throughput and memory of the chosen server

Measured with the server and the store in one process, without the engine, on three AMD EPYC cores shared with a Python
client. Each client connection had one request in flight. Ranges cover three runs.

| Load | Result |
| --- | --- |
| Posts of 200 bytes on 1, 16 and 256 connections | 1,100-1,200, 12,900-13,600 and 27,500-30,200 a second |
| 40 simultaneous posts of 4 MiB (one run, whole daemon, four cores) | 108 a second, and a peak of 38 MiB resident |
| 1,000 clients that never read a status of 1,000 peers (the same) | A peak of 57 MiB resident |
| 2,000 waiting long polls (one run) | 12 MiB resident, and no measurable CPU time |
| `GET /v1/status` at 52 and 1,000 peers | 3 ms for 119 kB, and 40-44 ms for 2.1 MB |
