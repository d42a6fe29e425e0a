# The remedy for lost messages deleted expired ones

**Found by.** An independent tester (a model), as a lead.

**How it showed.** After damage to the store, the status and `kestrel wait --bulk` said that `kestrel bulk purge` clears the report. That command also deleted every
expired message, which `kestrel bulk retry` could still have sent.

**Cause.** The count of lost messages could be cleared only as a side effect of a purge of the whole outbox.

**Fix.** `kestrel bulk purge --lost`, or `state=lost` in the API, clears the count and deletes nothing. Both messages name it.

**Test.** `StoreReportTest.RemedyForLostMessagesKeepsExpiredMessages` runs the command that the message quotes.
