# One flipped bit stranded a renamed peer's messages

**Found by.** An independent tester (a model).

**How it showed.** After the repair, the intact messages were listed under the old name.

**Cause.** A peer's name had one row, and the repair dropped it.

**Fix.** A second table holds a copy.

**Attempts and cost.** The schema then outgrew the first page, which a repair must be able to restore, so its type names were shortened.

**Test.** `BulkTransferTest.DamagedNameOfARenamedPeerCostsNothing`; the case of this name.
