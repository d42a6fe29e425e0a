# A wiped receiver reported a gap on the wrong message (WRONG123)

**Found by.** The random bulk test, once it demanded [a mark for every lost message](../unverified-answers.md). It has not been shown on real daemons.

**How it showed.** After the receiver's wipe, the message that followed a gap had no `Kestrel-Gap`, and a later one had it.

**Cause.** An epoch that the sender announced with consumed messages took over the marks of all earlier epochs of its stream. One of those could still have messages to come, if its reader had been slow.

**Fix.** An earlier epoch that has been announced in the session, and is not yet resolved, keeps its marks.

**Test.** `BulkStreamRecordTest.WipedReceiverReportsEachEpochsMarksAtItsOwnPosition`.

**A repair had the same fault,** at seed 400,011. The marks of an epoch's last, damaged message waited for the next arrival, although a later epoch already held the stream's next message. The repair now
passes them to that message (`BulkRandomFaultTest.RepairPassesTheMarksOfADamagedMessageToALaterEpoch`).
