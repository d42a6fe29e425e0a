# An outage was dated from the daemon's start

Found by an independent tester (a model). A peer that was lost a few seconds after a post had started was logged as having stopped answering at that start.

**Cause.** Every peer is unconnected at first. That problem is not logged, but its episode was kept for 5 s after its end, as for a flapping one, and the real outage continued it.

**Fix.** An episode that was never logged ends with its problem.

**Test.** `AlertHistoryTest.ProblemOfTheStartIsNotPartOfALaterOutage`.
