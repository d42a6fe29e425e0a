# Posts were admitted at the rate of a dead link

**Found by** an independent tester (a model). After a 50 Mbit/s mesh had died, 60 posts were confirmed on a 1 Mbit/s LTE link, and about 50 expired.

**Cause.** The rate samples of the last 15 to 45 s were cleared only when the peer became unreachable.

**Fix.** When a path dies, the engine reports what the others can carry. If that is below the measured rate, the samples are cleared, and a large
backlog waits for a new measurement. The death of a minor path clears nothing.

**Not done.** Parallel posts are each stored before they wait for the first measurement, and a radio's configured rate does not bound them.

**Test.** `BulkContentionTest.RateOfADeadPathAdmitsNothing`; the case `store-admits-at-rate-of-dead-link`.
