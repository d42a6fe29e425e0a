# A backlog expired whole after an outage

**Found by.** An independent tester (a model).

**How it showed.** 0 of 30 messages arrived although the link carried 21.

**Cause.** The oldest message was always started, with too little lifetime to finish.

**Fix.** When a stream expires faster than its share of the link, late messages are skipped up to one that can finish. Late
messages of other streams lose their priority.

**Attempts and cost.** The first rule skipped a message with 9 minutes left while a radio was the only link, as a reviewer
showed. A skip now starts only in the last quarter of a lifetime. A recorded run of seven nodes then showed skipped messages as `expired` up to
1.6 s early, so their state now stays `stored` until the lifetime ends. The totals count them at once.

**Test.** `BulkLifetimeTest.OverloadedLinkCarriesMessagesThatStillArriveAfterAnOutage`,
`DipOfTheRateSkipsNoMessageThatHasAQuarterOfItsLifetimeLeft`; the cases `store-outage-backlog-all-expires`,
`store-skipped-with-lifetime-left`.
