# Each reboot took the time of opening the store from a lifetime

**Found by.** An independent tester (a model).

**How it showed.** Ten reboots took 250 ms.

**Cause.** The monotonic clock was read before the store was opened and the wall clock after it, so that time counted as downtime and as uptime.

**Fix.** Each step reads the wall clock before it touches the disk. It has no cost.

**Test.** `BulkPeerClockTest.TimeToOpenTheStoreCountsOnce`; the case of this name.
