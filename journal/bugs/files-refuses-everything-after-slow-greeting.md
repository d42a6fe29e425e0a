# Every post was refused after a slow greeting

**Found** in a simulation (by a model): after a peer's restart behind a relay, 56 of 56 posts got 429 on an idle 20 Mbit/s route.

**Cause.** The greeting waited a second for the new route, so the engine reported a backlogged rate of 16 bytes/s. With nothing admitted, no other sample followed.

**Fix.** A sample of less than one fragment counts only if the store has at least a fragment waiting.

**Test.** `BulkContentionTest.SlowGreetingIsNoMeasurement`.
