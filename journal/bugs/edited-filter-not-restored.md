# A dormant or emptied packet filter was not restored (SEC19)

**Found by** a reviewer (a model) who compared the code with `nf_tables.h`. A table with the flag `dormant`, or with a flushed set, filters nothing.

**Cause.** The daemon compared the table's handle and its number of rules, which was already [the second version](sec14-stale-filter.md) of that check. A replaced rule and a changed policy passed it too.

**Fix.** After each write, the daemon keeps the kernel's own dump of the table, its chains, rules, sets and elements, and later compares the bytes. No property has to be thought of.
The ruleset's generation number shows that no other transaction came between the write and the dump, and saves the comparison while nothing has changed.

| Rejected | Reason |
| --- | --- |
| Rewrite after every foreign transaction | Two daemons on one host would rewrite their tables in turn without end. |
| Parse the notifications | The daemon's own write of thousands of prefixes can overflow their socket, and a lost one must count as an edit. |

**A trap.** `NFT_MSG_GETGEN` has the same number as `NFNL_MSG_BATCH_BEGIN`. The first version sent it as the start of a batch, and so rewrote the table at every check.

**Tests.** `OverlayFilterTest.RestoresItsTableAfterAnyEdit` and `DoesNotRewriteItsTableAfterAChangeToAnother`.
