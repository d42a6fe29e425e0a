# A saved firewall brought back an old filter

**Found by** an independent tester (a model): after `nft -f` of an earlier ruleset, 20 of 20 forged datagrams from a newer prefix arrived.

**Cause.** The daemon recognized the table of [the filter](sec7-overlay-addresses-on-links.md) by its number of rules, which does not depend on the prefixes.

**Fix.** It compares the table's handle too.

**Test.** `OverlayFilterTest.ReplacesAnotherTableOfItsName`.
