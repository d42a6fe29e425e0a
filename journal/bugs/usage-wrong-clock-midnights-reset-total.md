# Two midnights of a wrong clock reset the metered total

**Found** by an independent tester (a model), in [the new rule for wrong dates](../allowances.md#wrong-dates). No release had it. A host booted twice on one day at a fixed old time before midnight, and the correction then reset its total.

**Cause.** Each passage of that one midnight counted as a day, so the true date no longer fitted.

**Fix.** After a step back within a period, its next day has been counted already.

**Test.** `MeteredUsageTest.WrongClockThatPassesOneMidnightAtEachBootKeepsTheTotal`.
