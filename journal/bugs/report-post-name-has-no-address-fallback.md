# A name with several addresses was tried at only one

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** A vehicle whose carrier routed but dropped IPv6 had no contact with a dual-stack post after 45 s.

**Cause.** The daemon kept the first address to which the link had a route.

**Fix.** The engine gets up to four of each family. It asks all of a post's at once, and stops when one has contact. It
tries a peer's in turn: 2 s for each, and 10 s for one that has just worked.

**Tests.** `SeveralAddressesTest`. Cases: `report-post-name-has-no-address-fallback`.
