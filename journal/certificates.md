# Certificates and a signed policy: the design, not yet built

Nothing here exists in the code. Admission by certificate is unsafe without revocation, and the promised interface also needs discovery, so no part was
added alone. This is the design, with what a reading of the code showed.

## The problem

A field evaluation (by a model) needed an edit and a reload on 56 nodes to admit three vehicles. A drone that had missed a revocation accepted 100 of 100
commands from the stolen vehicle, and any peer's whole LAN could command any drone.

## Formats

Both are a signed prefix, an [extension list](extensible-protocol.md) and an Ed25519 signature, with a distinct context string each.

| Object | Fields | Size |
| --- | --- | --- |
| Certificate | The authority's id (8), serial, X25519 key, role, name, prefixes, optional expiry | About 125 bytes |
| Authority (`ca.crt`) | Ed25519 key, and the prefixes and roles that it may sign | |
| Policy | The authority's id, version, revoked keys, and which roles or named pairs may command | 80 bytes and 8 for each revocation |

A revocation names a hash of the key, not a name, so a spare with a new key can take the name, and it also overrides a `[[peer]]` entry. A node
with an unset clock ignores expiry: revocation is the security mechanism, and expiry only shortens the list.

## Admission

An initiation with a certificate has about 250 bytes, which is the limit of a serial frame. So the initiation carries none at first, and a responder that
does not know the key asks for it in a reply that is smaller than the initiation. The same reply holds a cookie, a MAC of the source address under a
secret that rotates, as in WireGuard. The certificate then follows in a message of its own, split on a serial link, with that cookie.

| Cost for an unknown sender | Bound |
| --- | --- |
| One X25519 multiplication to read the key | The existing failure budget |
| One signature check | Only with a valid cookie, in a bounded queue, and not on a data-plane thread |
| Memory | None before the signature is valid; a peer is inserted only after its handshake proves the private key |

The answer for an unknown key tells its sender that the key is not a peer here. That leaks nothing new, because silence told the same.

## The registry

`PeerDirectory` gives identical identifiers on all shards by replaying the same settings, and never reuses one. Both properties must stay, since a null entry
in the peer list means "removed" to the multicast and relay code, and replaces the group keys.

- The control thread admits a peer and posts one insertion to all shards, in order with reloads. That needs `add_peer` beside the full rebuild in `Node::apply_peers`,
  `RouteTable` (whose look-up cache assumes no insertion), `RelayService`, `BulkService`, `FileChannel`, the kernel routes and the packet filter.
  Publishing a whole new configuration for each join would work today with no such change, but a reload takes 30 ms at 1,000 peers.
- [Closing an idle connection](peers-on-demand.md) keeps the `Peer` object. For certified peers that is enough up to a few thousand, so removal is needed only
  for revocation and at a stated limit.
- Certificates of peers with stored messages are saved with the store, so that the name resolves after a restart.
- A packet for an address without a known peer needs a look-up, which asks the posts and then the neighbors for the certificate that covers it.

## The policy

Handshakes and beacons carry each authority's policy version as an extension. The node with the higher one sends it as a service flow, in the position class so that it
crosses a radio without delaying commands. A receiver verifies it, stores it, applies it and then announces it. Revocations merge by union, so a second signer or a
restored authority directory cannot undo one. Applying a revocation is a removal from the registry, which already ends the sessions and replaces the group keys.

A node with an empty or old disk could get an old policy from the stolen vehicle itself. It therefore accepts commands from a peer without a `[[peer]]` entry only
after a post, two distinct peers or a local `kestrel policy apply` has confirmed its version.

## Who may command

The check belongs in `Node::handle_ip_packet`, beside that of the source address, and must use the *receiver's* classifier and not the class on the wire. Later
fragments have no ports, so it must come after reassembly or refuse the whole datagram. Refusals need their own `DropReason`.

## Order of work

1. The formats, `kestrel ca` and their fuzzers.
2. Insertion into the registry, tested through reloads.
3. Admission and the policy together, with a system test of a join, a revocation, and a node that was away.
4. Command roles.
5. Discovery and address look-up, on the routing beacon.
