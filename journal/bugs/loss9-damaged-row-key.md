# A damaged row read as acknowledged

**Found by.** An independent tester (a model).

**How it showed.** A message that never arrived was `delivered` and `acknowledged`.

**Cause.** A lookup misses a row with a damaged key, and a missing row meant purged or acknowledged.

**Fix.** An epoch's rows are read and counted before anything is concluded from a missing one. The repair also scans in page
order, and rebuilds an epoch from a copy.

**Attempts and cost.** A sweep of 18,000 random flips then found a root page that hid a table, and a page number that SQLite
reports as a full disk; both are fixed. About 0.4% of those flips, nearly all in a page's structure, still cost several
messages, which both ends report. A flip in the format version looks like a newer store. The first read of an inbox epoch after
a start scans its rows.

**Test.** `BulkRowFlipTest.*`, `BulkBitFlipTest.*`; the case `store-damaged-row-reported-read`.
