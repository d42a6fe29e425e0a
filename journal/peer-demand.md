# One demand decides which peer is sought

## The problem

Independent testers (models) showed 29 cases on 0.3.0 in which a running, connected node was not found, or the status
lied about it. Five lost confirmed messages. The daemon, the simulator, discovery, the route search, the status and
`kestrel wait` each had their own list of needed peers. A known peer was sought only by its key, and any post or outdated
record ended a search.

## The rule

1. `Peer::get_demand` returns none, contact, held data, backlog or traffic. Look-ups, route searches, retries and the
   status read it. The store reports names and the role each second.
2. Held data is a delivered message, a kept file or a closed inbox. Expired messages and open inboxes are no demand.
3. Pinned peers, peers with commands and, on a post or a dashboard, every connected peer have a contact demand. An
   unreachable peer is `idle` exactly if it has no demand, and the status then gives the time since it was heard.
4. A ping is traffic, and so is a held packet until its deadline. So are, by the origin's key, a group packet that is
   refused for its source and a stranger's beacon under an unknown link key.
5. A look-up names the key, the name, the prefixes and the known digest together, or a role. Only the subject, or a node
   with a live path to it, ends a search. For an address, only a longer prefix than the asker's route counts.
6. Intervals grow with the age of the demand. While data may expire they stop at a sixteenth of the message lifetime.
   All other look-ups of a node share one query in 30 s. A post remembers a failed look-up, and answers when the subject
   arrives.
7. Handshakes carry the certificate's digest, and repeat until the session is newer than the renewal.
8. A request that the store can answer never waits. Others wait before their body is loaded.

## The first prototype

It passed 26 of the 29 cases. The others concern group packets from before their origin's certificate. Simulated kbit/s
of the whole medium, one seed, after 400 s or more, with ten destroyed nodes. In a backlog, 20 senders hold messages for
all ten.

| Fleet | 0.3.0 | Prototype |
| --- | --- | --- |
| 91 on metered LTE, idle | 7 | 7 |
| The same, backlog | 289 | 48, and 28 after 40 minutes |
| 51 on one mesh, idle | 153 | 154 |
| The same, backlog | 1,068 | 296 |
| The same, 20 send positions to a dead node | 455 | 566 |
| 51 moving over several hops, idle | 212 | 217 |
| The same, backlog | 1,521 | 760 |

It left five faults:

| Fault | Change | Result |
| --- | --- | --- |
| It backed off by the age of the demand alone, to 600 s. Held data took up to 195 s to find a peer five hops away, and 430 s with a new key. A message posted late in an absence could expire beside its receiver. | `may_expire`: a backlog never backs off, and held data not for one lifetime. | A test bounds it by half a lifetime of 60 s, and by 60 s at the default. A backlog no longer gets cheaper after ten minutes. |
| Probes and handshakes to old endpoints cost 0.55 to 0.8 MB a day for each absent peer on a metered link. | Their interval grows by a quarter of the absence beyond two minutes. Any sign of the peer ends that. | 20 absent peers with kept files cost 1.7 MB a day in all, with the look-ups and both directions. |
| Beside a post with `0.0.0.0/0`, unicast never found an unknown LAN's gateway. | See below. | Under 2 s on LTE, and under 8 s five hops away. |
| A post called a peer behind a metered relay `lost`, although traffic reached it in 350 ms. | The search for a `lost` certified peer includes metered hops. | Connected. Only a lost peer costs metered queries, at intervals that grow to 256 s. |
| One asker could fill a post's 32,768 remembered look-ups. | Each asker has 16 of its own, and at most 1,024. Addresses are not remembered. | A unit test. |

## A longer prefix

Behind a default route, every address of the Internet might be an unknown LAN. Three options were considered, and the last was built:

- Look up each such destination. A browser would then keep a mesh searching.
- Let the holder of the wide prefix redirect the sender. A post does not know a gateway five hops away.
- Look up only a destination that stays silent for 500 ms, since a packet from an address shows that its route is right.
  A one-way stream costs one look-up a minute. These queries and searches get only the spare half of each budget.

## Wrong guesses

- Searching past a post at once floods a mass start: in `certificates-large-fleet`, commands on time fell from 100% to
  72-95%. A delay of 20 ms for each heard node restored 100%.
- The overhead budget covers neither look-ups nor forwarded urgent route queries, so the rule needs its own rates.
- Without the contact demand, a post would show a dead vehicle as `idle`. Giving it to every connection cost 40% more on
  the moving mesh. The price is that a crew shows a dead idle crew as `idle`, with its age.
- A periodic digest is unnecessary: rules 4 and 7 cover the cases with no idle bytes.
- The first POST to an unmet name must wait, or it gets 404.
- A longer demand was expected to save the [first packet behind two relays](bugs/client-first-chat-lost-behind-two-relays.md).
  By itself it changed nothing, because no search had begun.

## Idle overhead

Simulated kbit/s of the medium for idle nodes with certificates and no groups, after 120 s.

| Fleet | Seeds | 0.3.0 | With the demand |
| --- | --- | --- | --- |
| 100 on metered LTE | 12 | 39.3, standard deviation 1.9 | 39.5, standard deviation 1.9 |
| 1,000 on metered LTE | 1 | 78.4 | 78.5 |
| 100 on one Wi-Fi mesh | 1 | 102.0 | 102.0 |

## A random test of fleets

`RandomFleetTest` draws 3 to 12 nodes: a mesh of several hops, LTE to a post with or without NAT and metering, roles,
`peers`, `relay`, `idle_peers`, groups, LANs, a default route, restarts, renewals and spares. It checks that sampled pairs
and every member get a packet within 15 s. It found [nodes behind a gateway](bugs/post-misses-division-behind-gateway.md)
and [LANs in a star](bugs/star-fleet-refuses-lan-beside-wide-prefix.md). It later showed that sparing a full mesh the
look-ups for a tree's root also hid that post's renewed certificate, in 2 of 1,020 seeds, so a look-up for a certificate is
exempt. It has no group video, no serial radio, no second
post and no fleet of over 12 nodes, and it checks the first arrival, not a ratio.

1,000 of 1,002 fresh seeds pass. The others show a [slow search between two meshes](bugs/slow-route-between-two-meshes.md).

## Formats

The look-up and the handshake's extension 8 changed, within protocol version 4.
