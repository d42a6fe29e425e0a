# A message that was deleted out of order read `acknowledged: false`

**Found by.** An independent tester (a model).

**How it showed.** The reader deleted the second of three messages. The sender reported that only after the first was deleted too.

**Cause.** An Ack frame has one watermark for the acknowledgements of an epoch.

**Change.** The manual now says so. Reporting each deletion needs ranges in the Ack frame and in the epoch, and was not attempted. A reader that deletes what it has read never meets this, and nothing is lost or repeated.

**Test.** The case of this name shows it.
