# An unset clock at each boot added up all months

**Found** by an independent tester (a model), in [the new rule for wrong dates](../allowances.md#wrong-dates). No release had it. A vehicle that booted in 1970 each day had a spent link, at 60% of its allowance, until its clock was corrected.

**Cause.** Only one day passed between two boots, which the rule tolerates. So each boot returned to the period of 1970, whose total never reset. My random test had checked the totals only under correct dates.

**Fix.** Days also count when they pass across a wrong date, and a period that the clock falls back to keeps the days that it has not made up. After two days, a fixed date only carries the current total.
Counting all the days of such a return lost a total in the random test, when two wrong dates fell into one month, so it counts one.
The tester's script still failed, because its first boot is on a period's last day, and two days cannot tell which clock is wrong. A date before 2025 is
therefore never returned to. With a later fixed date and such a first boot, the total is too high until the clock is corrected, for two days.

**Test.** `MeteredUsageTest.UnsetClockAtEachBootShowsOnlyTheLastPeriodsTotal`.
