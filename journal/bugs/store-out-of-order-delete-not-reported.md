# A message that was deleted out of order read `acknowledged: false` (WRONG108)

**Found by.** An independent tester (a model).

**How it showed.** The reader deleted the second of three messages. The sender reported that only after the first was deleted too.

**Cause.** An Ack frame has one watermark for the acknowledgements of an epoch.

**Fix.** A Deleted frame reports the acknowledged ranges above the watermark. The receiver stores nothing new: such a range is one that is neither held nor skipped, and a count
shows without a scan whether there is any. The sender deletes those messages and keeps the ranges with the epoch. It repeats them in a Released frame, because `acknowledged`
also promises that a receiver with an old disk does not return the message.

**Two further faults on the same path.** The marks of a message that was deleted unread, such as its expired count, were lost with it. They now pass to the next message. And a second copy
of a retried message was discarded only at the head of its stream, which delayed the report in the same way. It is now discarded as soon as its id is acknowledged.

**Options.** A flag on the sender's row needs no ranges, but the row would still count as unread, and every change of state would have to handle it. The ranges are a new part of the
epoch's record, so the store's format is version 4: version 3 would take them for damage and repair the store.

**Test.** `BulkOutOfOrderTest`; the case of this name.
