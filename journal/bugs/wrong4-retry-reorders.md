# A retry reordered a stream

**Found by.** An independent tester (a model).

**How it showed.** Messages of several runs of the sender arrived out of order.

**Cause.** The retry went by epoch.

**Fix.** It goes by posting number.

**Attempts and cost.** One pass over the table for each 65,536 expired messages.

**Test.** `BulkRecoveryTest.RetryKeepsThePostingOrderAcrossRunsEarlierRetriesAndPages`; the case `data-retry-reorders`.
