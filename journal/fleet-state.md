# Fleet state: the roster, priorities and summaries

*(Removed: the signed roster, roles, video priorities, allowances, summaries and the event log. No promise needs them, they changed the
output of `kestrel fleet`, and a node that started with an empty disk trusted a revoked key until a peer sent it the roster. The commit
"Replace the deadline rule, the link scheduler, the store format and the file channel" has the code. The P1 verdict and the stream alerts remain. [Summaries](node-summaries.md) and [allowances](allowances.md) have returned in another form, and so has the [video focus](video-focus.md).)*

## Problem

A trial from the post found three things. Twelve streams were frozen for up to 13 s while the post showed twelve "ok", because only
a sender knew what it shed. Choosing a drone meant editing a file on it. Revoking a truck took a copy and a reload on 53
machines, and revoked at both posts it still reached a drone. `kestrel fleet` also gave a returning name its revoked key back.

The constraint is overhead. A message to an idle peer wakes all paths to it for seconds, so the cost of a change is the number
of pairs that it touches more than its bytes, and nothing may be periodic.

## The roster is the fleet file

The roster is the fleet file in canonical TOML, with the public keys, the revoked keys, a version, and a signature on its first
line. One reader serves the signer and the nodes, and a vehicle can generate its whole configuration from it.

A binary format would be smaller, but keys dominate either:

| Nodes, three links each | Text | zstd | Delta for one added and one revoked node |
| --- | --- | --- | --- |
| 53 | 10.7 kB | 2.6 kB | 194 bytes |
| 1,000 | 195 kB | 40 kB | 223 bytes |
| 2,048 | 402 kB | 79 kB | 256 bytes |

Revocation for good has three parts: the signer carries every key that ever left the roster, each node keeps the union of those
that it has seen, and the API refuses a roster that omits one. Refusing such a roster from a peer was rejected, because nodes
that had and had not seen the revocation would then never agree again. Separately signed revocations would also survive two
signers with one version, but need a second reconciliation protocol for a case that one signing directory excludes.

## Spreading a change

| Option | Pairs woken among 53 nodes that are all peers | Fault |
| --- | --- | --- |
| Each node tells all its peers (not built) | 1,378 | One `video focus` wakes the whole mesh. |
| Each tells a few at random, and stops when they know already (not built) | about 150 | A drone whose only peer is the post can be missed. |
| The announcement lists the nodes that have been told (chosen) | 52 | They are missed if the teller fails. |

So each node also checks one of its covered peers after 1.5 s, and then ever more slowly. A peer that learns of the change from a
check tells all of its own. With the origin failing after one peer, ten seeds converge within 4.5 s.

In `tests/fleet/documents_test.cpp`, with 40 ms for each message:

| Peers | Whole roster: announce, request, chunks | Delta in the announcement |
| --- | --- | --- |
| 53, star | 250 ms, 416 messages | 90 ms, 104 messages |
| 53, star and about 150 random pairs | 250 ms, 446 | 90 ms, 134 |
| 53, all pairs | 130 ms, 416 | 50 ms, 104 |
| 300, star and about 900 random pairs | 570 ms, 10,145 | 90 ms, 2,670 |

At 300 nodes the list of 128 covered peers no longer holds them all, so a node gets about four announcements.

The first version had no delta. On the 53 real daemons at 30% loss, a change from a vehicle then took 3.5 s, and 4.7 s to a node
with only its radio (one run), against a limit of 5 s. With the delta it takes 1.2 to 2.1 s to all of them (three runs).

### Wrong guesses

- **"Retries may back off to ten minutes."** Toward a drone with only its radio, at 30% loss and 50 Hz of commands, command copies
  filled the radio and no message arrived for 120 s. The peer never counted as disconnected, so nothing would have reset the timer
  when its mesh returned. Unanswered messages now repeat every 6 s at most, and only answered ones slow further. Once the engine gave messages a
  share of the radio, such a drone had the focus in 1.2 to 1.7 s and a roster change in 2.5 to 3.8 s (three runs).
- **"The revoked node is dropped before it can ask."** That held while a transfer took a round trip. A delta leaves in the first
  message, and raced with the removal of the peer. Messages now pass through the thread that applies the roster.

## Who signs priorities

A node's X25519 key cannot sign.

| Option | Fault |
| --- | --- |
| Accept priorities only directly from an operator node | No catching up once the post is gone. |
| XEdDSA | OpenSSL has no raw scalar operations, so it needs another library and arithmetic of our own. |
| A second public key for each node | Every node that is known only by its public key would have to export one. |
| Derive the signing key from X25519(node, operator's agreement key) (chosen) | The operator can sign as any node, but it can already replace any node. |

## Summaries

A summary is sent when it changes, is acknowledged, and is otherwise never repeated. A periodic one would make the watcher's idle
traffic grow with its peers. Watching is configured and not started by a status request, because a monitor that polls every
node would make every node a watcher.

The receiver's own byte counter decides whether a stream has stopped, and the sender's summary gives only the cause. The
sender's word alone would say "flowing" exactly when its last message is lost.

`fleet-smoke` with real daemons, three alternating runs each, without and with the post watching all 52 nodes:

| | Worst pair's commands on time | Longest gap | Decodable frames | Busiest daemon |
| --- | --- | --- | --- | --- |
| Only stream senders report | 100% | 52 to 70 ms | 92.6 to 93.6% | 1.32 to 1.38 cores |
| All report | 100% | 55 to 70 ms | 92.8 to 93.8% | 1.29 to 1.33 cores |

A sample costs the fleet's thread 0.1 ms with 52 peers, and 9.7 ms with 1,000, where it runs once a second.

## An allowance binds both ends

A carrier bills received bytes too, but a spent allowance first stopped only its own node's sending.

| Option, by analysis | Verdict |
| --- | --- |
| The summary, which already has the allowance's state | Reaches only watchers, and names a link that the peer may call otherwise |
| A record of its own | Needs its own retransmission, and another after each restart |
| Spare bits of each acknowledgement (chosen) | A sender hears it whenever it uses the path. It costs no byte until the allowance is spent, and then one. |

A relayed frame bypassed even the relay's own limit. The route's properties now carry the limit of its strictest hop, in spare
bits, so the origin stops instead of the relay dropping. `AllowanceTest` spends the allowance at each node of routes with up to
two relays: at most 10 of the next 100 video packets pass, then none, and every command. After a reset an idle relayed route
loses 3 packets at 50 Hz, until its next probe is answered.

Elastic traffic chose its rank of links before the limit was applied, so a peer's spent link, unmetered on this side, would
have hidden a metered link that still had room. The rank now counts only permitted paths.

## Changes under load

With 12 roster changes and 12 changes of focus in 40 s of `fleet-smoke` traffic, all 38,000 commands were on time (one run).
