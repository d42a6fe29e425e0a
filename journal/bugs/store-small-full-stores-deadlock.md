# Two full stores with a small quota could not empty each other

**Found by.** An independent tester (a model).

**How it showed.** With `max_bytes` of 10 MB, two nodes each confirmed 4 MiB and 3 MB for the other. All four messages expired on a healthy link.

**Cause.** The outbox left a quarter of the quota, which below 16.8 MB can be less than one message of the peer.

**Fix.** It also leaves the size of its own largest message. Of two nodes, the one with the larger message can then receive each of the other's.

**Attempts and cost.** The mean size is not enough, because the largest message can be first in its stream. A message above half of `max_bytes` is now refused. With a message above a quarter of it, a start and that message's deletion read all rows.
The rule for a nearly full file system still uses the mean.

**After review** (a model). The fill ratio ignored the new limit, so P3 read `holding` while every post was refused (`store-full-quota-reads-holding`). The first commit had also overwritten
the test of that ratio. The ratio now counts the largest message, and the test is back.

**Test.** `SmallQuotaTest`, `BulkSmallQuotaTest`; the case of this name.
