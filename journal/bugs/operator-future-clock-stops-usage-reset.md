# A first start in the future stopped the resets for years

**Found** by two independent testers (models). After two seconds with a date ten years ahead, the total grew through three reset days until the link was spent.

**Cause.** The last date could move back only into a previous period, and a first start has none.

**Fix.** The account follows the clock in both directions, and carries its total back with it ([allowances.md](../allowances.md#wrong-dates)).

**Test.** `MeteredUsageTest.TotalResetsAfterAFirstStartInTheFuture`.
