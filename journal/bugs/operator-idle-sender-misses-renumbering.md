# After a swap of names, an idle sender's message went to the former holder

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** 30 s after the swap had been deployed, a vehicle that was connected to neither of the two posted a
message, and the wrong one got it.

**Cause.** Nothing refreshed an idle peer's certificate, so the message was bound to the outdated key, and followed it.

**Fix.** A post sends each certificate that changes a name's key to its peers, also to those that return later. A
receiver ignores it unless it knows the name or the key. A look-up before each upload was not built: it would delay
those to absent peers, and miss outbox files. A sender that reaches no post, or only one that has restarted since, still
binds the old key.

The first version compared the certificate with the post's names. It passed the unit test and failed the case, whose post
has `[[peer]]` tables that already had the new names. It now compares the two certificates.

**Tests.** `HiddenPeerTest.IdleNodeLearnsFromThePostThatTwoOthersHaveSwappedNames`. Cases:
`operator-idle-sender-misses-renumbering`.
