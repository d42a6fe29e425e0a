# An inbox purge was reported as read

**Found by.** An independent tester (a model).

**How it showed.** The sender showed unread messages as acknowledged, and the reader got no mark.

**Cause.** The purge was an acknowledgement.

**Fix.** It records a skip, which the sender reports as `expired`, and passes the count to the next message.

**Attempts and cost.** A reviewer showed that a reader's acknowledgement after the purge was dropped, so a retry repeated the
message; it is now recorded. The sender keeps purged messages until its own purge. Over 128 separate purged runs behind an
unread message get 503.

**Test.** `BulkStreamRecordTest.InboxPurgeCountsForTheReaderAndExpiresAtTheSender`,
`MessageThatIsAcknowledgedAfterItsPurgeDoesNotReturn`; the cases `store-inbox-purge-reported-read`,
`record-inbox-purge-acknowledged`, `store-purge-repeats-acknowledged`.
