# `Kestrel-Expired-Count` counted a message for each retry

**Found by.** An independent tester (a model).

**How it showed.** Three messages that were retried twice in an outage gave a count of 9.

**Cause.** A retry takes a new sequence number, and only the retry of a message that had arrived was left out of a skip's count.

**Fix.** No retry counts, since its first position has been counted or delivered. A vacated position was a retry unless its own id is unacknowledged. That replaces the
set of withdrawn retries, and the skip's wait for the first copy's fate.

**Cost.** A reader is not told when a retry expires too. After the receiver has lost a disk, the count that the sender supplies still includes retries.

**Test.** `BulkRepostTest.MessageCountsAsExpiredOnceHoweverOftenItIsRetried`; the case of this name.
