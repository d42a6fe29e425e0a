# A lowered lifetime hid expiries

**Found by.** An independent tester (a model).

**How it showed.** Ten expired messages were counted as stored.

**Cause.** The scan stops at an epoch's first live message.

**Fix.** An earlier expiry time starts a new epoch.

**Attempts and cost.** None.

**Test.** `BulkLifetimeTest.ShorterLifetimeCountsExpiriesBehindAnOlderMessage`; the case `operator-lowered-lifetime`.
