# A short unmount replaced the metered total by an old one

**Found** by an independent tester (a model). No release had it. After a late mount and a restart, 3 s without the disk lowered the month's total from 6.36 to 0.66 MB for good.

**Cause.** Any file of another run replaced the totals, also the one that an earlier run had left below the mount point.

**Fix.** Such a file gets this run's bytes added, and each link keeps the larger total. Bytes that a run counted without ever seeing the disk are still not added to the disk's total.

**Test.** `MeteredUsageTest.FileThatAppearsLaterOnlyRaisesTheTotal`.
