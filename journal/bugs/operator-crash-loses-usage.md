# A crash lost more of the metered total than stated

**Found** by an independent tester (a model). A kill lost the count of 2.6 s, against a stated 2 s.

**Cause.** The wait for the next sample and the file's write delay of 500 ms both added to the interval of 2 s.

**Fix.** The interval is 1 s, and the file has no write delay. With over 1,000 peers the sample interval exceeds 1 s, and so still adds to the bound.

**Cost.** Up to one write a second in place of one in two seconds, and only while 1% of the allowance or 10 MB is unsaved.

**Test.** `MeteredUsageTest.LargeChangeIsSavedSoonerThanASmallOne`.
