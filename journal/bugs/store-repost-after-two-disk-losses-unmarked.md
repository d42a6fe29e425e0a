# A repost repeated without a mark after both nodes had lost a disk

**Found by.** An independent tester (a model).

**How it showed.** The receiver was restored and the sender wiped. A repost arrived again under a new id, without `Kestrel-Possible-Repeat`.

**Cause.** Only a message with an original id counted as a possible second copy, and a sender without the key cannot supply one.

**Fix.** For 24 hours after the sender's loss, which either side can detect, a keyed message has posting number 0. The receiver marks it if its own records may be incomplete.

**Cost.** New keyed messages of that day are marked too. Two nodes that are wiped without a contact in between equal a new pair, so nothing can mark that repeat.

**Test.** `BulkRepostTest.RepeatIsMarkedIfBothNodesHaveLostItsKey`; the case of this name.
