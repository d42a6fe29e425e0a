# A DNS endpoint, a renumbered address and a port that is blocked one way stayed dead

**Found by** independent testers (models).

**DNS.** With `0.0.0.0/0` at the post, the query for the post's name entered the tunnel after a restart. The host's resolver now gets one attempt of 1 s, and
`daemon/link_dns.cpp` then asks its name servers from sockets that are bound to the links. Storing the last address was rejected, because it fails once the
address changes. Cost: those queries leave in plaintext. Test: `LinkDnsTest`.

**Renumbering.** A socket replied for ever from the address on which it was last reached, although the network no longer carried it. After four
unanswered attempts it now alternates with the kernel's choice. Never using a deprecated address was rejected, because the peer's firewall may accept only that one. Test:
`ReplyAddressTable.AlternatesWithTheKernelsSourceOnlyWhileTheEndpointDoesNotAnswer`.

**A port that is blocked one way.** The probe from the alternate port was overtaken by a ping. The tester's case passes with the probes that cover all four pairs of ports; which part of that change ended it was not traced. Test: `PortBlockTest`.
