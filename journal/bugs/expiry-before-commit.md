# An expiry was reported before it was on disk

**Found by.** An independent tester (a model).

**How it showed.** From reading the code: after a power loss the message could be `stored` again.

**Cause.** A query inferred the state from the clock.

**Fix.** A query commits the expiry that it reports.

**Attempts and cost.** A query can write.

**Test.** `BulkLifetimeTest.ReportedExpirySurvivesAPowerLoss`.
