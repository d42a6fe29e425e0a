# An extensible wire protocol

## The problem

Version 2 refused any other version in the handshake, and one unknown record made its whole frame malformed. Each release therefore
needed an upgrade of all nodes together, which disconnects every vehicle that is away. A field evaluation (by a model) ranked that among the
four most blocking gaps.

## The design

One encoding, a varint type and a varint size before the value, serves all four places. One numbering covers them, so a type never
means two things.

| Place | How extensions are found | Cost without any |
| --- | --- | --- |
| Handshake payload | They follow the fixed fields | 0 bytes |
| Frame | Each is a record of type `0x5e` | 0 bytes |
| Relay message | A spare bit of the hop counts | 0 bytes |
| Broadcast frame and beacon | A flag in the link's varint | 0 bytes below 32 links |

The first byte of the handshake payload is the *lowest* version that its sender implements, and the highest is an extension. A node of
version 2 reads that byte as the version, so it still names the peer correctly, and a node that implements 3 and 4 is understood by one that
implements only 3. Features are the intersection of two bit masks inside the Noise payloads, so no further round trip is needed and nobody
on the path can remove one. The limit of the payload rose from 64 to 1,024 bytes, because a limit cannot be raised later without refusing
the older nodes, and a certificate will not fit 64.

## Options that lost

- **Fixed fields for the range and the features** are simpler to parse, and add two bytes to each handshake. That changes the timing of
  every simulation with a serial radio, just when another change was being verified by identical reports. With the defaults omitted, every
  message kept its size.
- **Skipping any unknown record type** needs a size in every record, which is a byte more for each acknowledgement and packet.
- **A "critical" bit,** as in X.509, tells the receiver to refuse what it does not know. A feature does the same before anything is sent.
- **Keeping version 2 beside version 3** would be a second implementation with no test against the old program. One last upgrade of all nodes is cheaper.

## Limits

Relay messages and broadcasts cross sessions, so no feature describes all their readers. An extension there must be safe to ignore.
An extension record asks for no acknowledgement; its sender repeats it or adds a ping.
