# Two full stores with a small quota could not empty each other

**Found by.** An independent tester (a model).

**How it showed.** With `max_bytes` of 10 MB, two nodes each confirmed 4 MiB and 3 MB for the other. All four messages expired on a healthy link.

**Cause.** The outbox left a quarter of the quota, which below 16.8 MB can be less than one message of the peer.

**Fix.** It also leaves the size of its own largest message. Of two nodes, the one with the larger message can then receive each of the other's.

**Attempts and cost.** The mean size is not enough, because the largest message can be first in its stream. A message above half of `max_bytes` is now refused. A refusal by this rule reads the outbox's rows.
The rule for a nearly full file system still uses the mean.

**Test.** `BulkSmallQuotaTest`; the case of this name.
