# The bulk checker excuses a marked repeat

**Found by.** A review of the tests (a model).

**How it showed.** It accepts a repeat when the only record of an acknowledgement was on a lost disk.

**Cause.** No disk then knows of the acknowledgement, so no protocol can suppress the repeat.

**Fix.** None; the checker requires the mark. It now also draws inbox purges and renames, and checks `may_have_arrived`.

**Attempts and cost.** Its list and retry were two commits, so a message that expired in between looked out of order in 3 of
4,000 seeds. They are now one.

**Test.** `BulkLostAcknowledgementTest.RepeatsOnlyWithinOneTripAndTheCommitDelay`, `BulkRandomFaultTest`.
