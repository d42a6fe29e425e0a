# Posts were refused while fading links were idle (MISS83)

On seed 10 of `pair-smoke-fades`, bulk got 9.3 Mbit/s against a bound of 28, and 215 posts were refused. Nothing confirmed was lost.

**Cause.** The congestion controllers allowed 45 and 20 Mbit/s throughout, and the channel had no data. The store's rate was outdated and far too low, so it admitted about one message at a time. A new sample
needs a second of unbroken backlog, which one message never makes.

**Fix.** Once the samples have stopped, the rate is at least what the channel has carried in about the last 3 s. That seed then gets 28.3 Mbit/s.

**Tests.** The case `bulk-refused-on-fading-links`, and `BulkLifetimeTest.LowFirstRateDoesNotLimitAFastChannel`.
