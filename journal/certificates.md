# Certificates and a signed policy

This entry covers the formats, the spreading of policies and the check of commands. How a node finds and admits an unknown peer is in [admission.md](admission.md).

## The problem

A field evaluation (by a model) needed an edit and a reload on 56 nodes to admit three vehicles. A drone that had missed a revocation accepted 100 of 100
commands from the stolen vehicle, and any peer could command any drone.

## Formats

| Choice | Reason | What lost |
| --- | --- | --- |
| A binary certificate of about 128 bytes | It must cross a 64 kbit/s radio. | X.509 is several times that, and brings a large parser to an unauthenticated port. |
| A revocation is 8 bytes of a hash of the key | A spare with a new key can take the name, and a `[[peer]]` has no serial to revoke. | A list of serials, and a list of names |
| `ca.crt` is plain TOML with no signature | The limits are for the node that trusts to set. Another agency's own file has none. | A self-signed file, which would have needed a second set of limits in the configuration |
| A role outside those limits becomes `guest` | A mutual-aid engine is `crew` at home, and then needs no second certificate. | Refusing it |
| An authority can be limited to name patterns | The store addresses peers by name. With only a prefix, another agency could sign `post-1` and receive its uploads. | |
| Expiry is optional, with no start date | A clock that is unset is in the past, so it strands nobody. | |
| The fleet file's `peers` is in the certificate | Otherwise certificates would make all nodes peers, and an existing hub-and-spoke file would change its meaning. | A list in each configuration, which a new spoke would have to change on the hub |

`kestrel fleet` at first still wrote every `[[peer]]` table. They carry the endpoints and serial paths, and let status name a vehicle that has never been heard. With real daemons, such a fleet on a
mesh with DHCP did not connect at all, because discovery ignored configured peers. Once that was fixed, the tables still cost a session for each pair, and exempted each pilot from the confirmation
below. A file with the role `post`, which no earlier file has, now omits those that add nothing.

Removing a node from the
file used to revoke it, and its certificate would now let it back in. So the command also revokes each key that its last run certified and this one does not, and writes the policy into
each node's directory. It keeps its own list of those keys, because the same authority may have signed guests.

## The policy

A policy is a whole signed document, so any peer can pass it on. "The highest version wins" fails once an authority's directory is restored from a backup: its version 3 would either
be ignored or undo the revocations of version 5. A node therefore keeps every policy that no other supersedes, where superseding means a version as high and a superset of the revocations.
That is one document in normal use. Command rules do not merge; the newest policy has them.

A summary names policies by version and digest, which does not show whether an older one has a revocation of its own. Fetching every older one would cost each informed node a fetch from each peer that is
behind. Instead the peer that is behind fetches first. If it then still lists its old one, that has something to add.

The first design put the version in handshakes and beacons. A summary on the session needs neither, covers a change during a session, and gives the post its list of who lacks the policy.
It costs three messages of 13 to 22 bytes for each connection, and nothing afterwards.

A node fetches from one peer, and from up to two more after 400 ms each, so the stolen vehicle cannot hold a revocation back by offering it and then stalling.
A peer gets one fetch in 2 s. Otherwise each new offer would cost a signature check, and would restart those 400 ms. A reading of the code showed the second effect, and three attempts to provoke it in a test failed.

| Case, with one revocation | Until the last node has it |
| --- | --- |
| Five mesh hops at 30% loss, in virtual time, 100 seeds | Median 0.7 s, worst 1.4 s |
| A satellite link at 30% loss, in virtual time, 200 seeds | Median 1.4 s, worst 3.0 s |
| Real daemons, over a 64 kbit/s radio at 30% loss that carries 50 Hz commands, three runs | The stolen pilot's last command passes after 1.1 to 1.4 s, and every command of the post is on time |

[admission.md](admission.md) has the figures for a whole fleet.

### A wrong guess: the position class crosses a radio

It does on an idle one. The repeats of a 50 Hz control stream fill a 64 kbit/s radio, and 2 of 20 position packets arrived beside it. That is the drone that most needs a revocation.
A message that has failed while only radios are alive now goes in the command class, in chunks of 32 bytes every 100 ms.

One run each, of two engines in virtual time, with 1,100 commands. The times are for a policy with 1 and with 500 revocations; "none" means not within 20 s.

| Commands | Loss | Position class only | With the command class | Commands delivered: no policy, 1, 500 |
| --- | --- | --- | --- | --- |
| None | 0 | under 0.1 s, 0.8 s | under 0.1 s, 0.8 s | |
| None | 30% | under 0.1 s, 1.6 s | under 0.1 s, 12.6 s | |
| 20 bytes | 0 | 0.1 s, 2.6 s | 0.1 s, 15.3 s | 1,100, 1,100, 1,100 |
| 20 bytes | 30% | none, none | 1.5 s, none | 1,100, 1,100, 1,100 |
| 40 bytes | 0 | none, none | 1.1 s, 17.9 s | 1,100, 1,100, 1,100 |
| 40 bytes | 30% | none, none | 1.6 s, none | 1,087, 1,083, 1,074 |
| 80 bytes | 30% | none, none | 1.2 s, none | 981, 956, 956 |

The price is a slower large policy once one message has failed, and a few commands on a radio that already loses some. Sending only the difference from the peer's policy would remove the first.

### The disk

A policy is written before it is applied, but the daemon waits at most 500 ms for that. A full or stalled disk must not leave the stolen vehicle connected. The first version read the file in a constructor,
so a stalled disk would have kept every daemon from starting. The file's thread now reads it, and no write happens before its content is merged.

## An empty or old disk

Such a drone cannot tell whether its pilot is revoked. It needs a post, two peers or the operator to confirm its policy. The first design differed in three ways.

- It counted a stored policy as proof. The stolen vehicle could then supply an old one and wait for a restart. The confirmation is now stored separately.
- It applied to every node. Anyone may send commands to a node that is not a drone, so there it would only have cost telemetry. It applies to nodes that restrict commands.
- It exempted `[[peer]]` tables entirely, and a generated fleet can have one for every node. Those with a role now wait 1 s after the first connection, so an informed peer in range wins the race.
  They do not wait for a confirmation, because a pilot and a drone that were just deployed must work alone.

A guest confirms nothing, since another agency can make any number of them.

## Who may command

`Classifier::is_command` judges one datagram by its content, which a hostile sender controls: it can split a MAVLink frame over two datagrams, or set the DSCP of an earlier rule. So the guard refuses by port. An autopilot behind
a router often listens on an ephemeral port, which the guard learns from its telemetry. Refusing the first fragment is enough, because the rest never form a datagram.

Groups were at first an exception in which the content decided, because other drones' telemetry shares the port there. But Linux gives an autopilot's wildcard socket the datagrams of every group that the host has
joined, so a guest could have sent half a command at a time to the TAK group. The port now decides there too, and drones lose each other's multicast telemetry.
