# 2,048 expired streams blocked a peer

**Found by.** An independent tester (a model).

**How it showed.** Every session ended with "too many epochs".

**Cause.** An epoch with an unreported count was never finished, and unread epochs of a wiped sender counted too.

**Fix.** Marks move to a table, old epochs are evicted before new ones are announced, and the limit counts empty epochs.

**Attempts and cost.** A peer can have 65,536 unread epochs in memory.

**Test.** `BulkStreamRecordTest.ThousandsOfExpiredStreamsBlockNothingAndKeepTheirCounts`,
`UnreadStreamsOfAWipedSenderBlockNothing`; the case `store-expired-streams-block-peer`.
