# A host without a clock battery lost its metered total at each boot

**Found** by an independent tester (a model). The host started with one old date each time. Two seconds later the clock was corrected, and the total fell from 7.3 MB to under 1 kB.

**Cause.** A return to the previous period merged the two totals under the old date, so the correction looked like a reset day.

**Fix.** No change of the date merges totals any more ([allowances.md](../allowances.md#wrong-dates)).

**Test.** `MeteredUsageTest.RandomWrongDatesAtStartsKeepEachPeriodsTotal` and `ClockThatIsSetBackIntoTheLastPeriodChangesNoTotal`.
