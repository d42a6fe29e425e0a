# A reload discarded the learned endpoint of an idle peer

**Found by.** An independent tester (a model).

**How it showed.** An idle vehicle was connected over metered LTE, whose endpoint the post had learned. The post removed the dead mesh path, or renamed the vehicle or
the link. Its commands were lost until the vehicle's next probe, up to 25 s later.

**Cause.** The removal of a path starts a new connection, which had only the configured paths. A rename replaced the `Peer` or the `Link`, with its paths.

**Fix.** A new connection with the same incarnation of the peer starts with the previous one's direct paths, except those on a link whose path was removed. This also
covers the reconnection after a clock step. A renamed peer passes its paths to its successor, which sends handshakes to them. A UDP link that differs from a removed
one only in its name is the same link.

Paths are not restored if the peer's incarnation has changed too. That peer probes at once, and may have removed a path that would otherwise return.

A reviewer (a model) found two gaps. Links without a broadcast address all compared equal, so renaming two swapped their paths; the interface and the port now
count too (`RenamedLinksAreMatchedByTheirSockets`). A renamed standby post lost its traffic to the first post; the choice now follows the key, and the post has each class's
failover delay to connect again (`StandbyTest.StaysWithTheStandbyThatAReloadRenames`).

**Limit.** With several shards, a renamed peer that moves to another shard does not inherit its paths.

**Test.** `LearnedPathReloadTest`; the case `network-reload-forgets-learned-path`.

## A link that takes another's name (HANG68)

A reviewer (a model) exchanged the names of two links in one reload, and commands to an idle vehicle stopped for 12 s. Links were
matched by name first, and by socket only if the name was new. They are now matched by socket first, whatever else has changed.
`LearnedPathReloadTest` has the three ways to reuse a name, and a new link that takes an old name.

A reviewer (a model) then lost one or two commands in each reload that renamed all links. The daemon reopened a renamed link's sockets, and the first
bind failed while the data plane held the old ones. It now keeps them. Test: `LinkManagerTest.ARenamedUdpLinkKeepsItsSockets`.
