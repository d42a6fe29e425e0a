# An outage ended before it started after the clock was set back

**Found** by two independent testers (models). `kestrel events` listed the end first, so its last line said that a working link was down.

**Cause.** The whole log was sorted by wall time, because an alert is added with the earlier time of its start.

**Fix.** Only alerts are backdated, so any other event that is 2 s older than an earlier line shows a step, also across a restart. The log is sorted between such lines. The stored format is unchanged. One existing test had asserted the reversed order under a clock that runs backward, and now asserts the order of addition.

**Test.** `EventLogTest.EventsKeepTheirOrderWhenTheClockIsSetBack`.
