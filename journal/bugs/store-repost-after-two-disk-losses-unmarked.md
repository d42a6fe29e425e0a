# A repost repeated without a mark after both nodes had lost a disk

**Found by.** An independent tester (a model).

**How it showed.** The receiver was restored and the sender wiped. A repost arrived again under a new id, without `Kestrel-Possible-Repeat`.

**Cause.** Only a message with an original id counted as a possible second copy, and a sender without the key cannot supply one.

**Fix.** For 24 hours after the sender's loss, which either side can detect, a keyed message has posting number 0. The receiver marks it if its own records may be incomplete.

**Cost.** New keyed messages of that day are marked too. Two nodes that are wiped without a contact in between equal a new pair, so nothing can mark that repeat.

**It recurred** in a record check (a model), after two such wipes. The random checker had excused every repeat under a new id. Two variants did have evidence and no mark:
a restored receiver that knows the store id from before the sender's wipe, and a wiped receiver whose sender knows of its own loss. The receiver took a sender that had sent nothing
for proof that no record was missing. Both now count the lost store as having sent. The first version also marked new keys after the sender alone was wiped.
The cases are `store-repost-after-wipe-and-restore-unmarked` and `store-repost-after-two-wipes-unmarked`. In the second, that header would be on each keyed message of each new pair.

**Marks without a repeat.** The same check counted 3,636 marks for which it knew no cause. All were on keyed messages after a loss of the sender's disk, and all but 8 also after a reboot or loss of the receiver, which is
the cost above. The 8 follow a new store id, which can be that of an older backup. The mark says that a repeat cannot be ruled out, so the checker was wrong. Comparing posting numbers instead
would mark fewer, but misses a repeat when a newer backup is restored after an older one.

**Test.** `BulkLossEvidenceTest`, `BulkRepostTest.RepeatIsMarkedIfBothNodesHaveLostItsKey`; the case of this name.

**The two histories (WRONG84).** In A a key is posted and acknowledged, both nodes are wiped across a reboot, and the key is posted again. In B two new nodes meet, and the key is posted for the first time.
A requires `Kestrel-Possible-Repeat`, and B forbids it.

**Checked** by a second engineer (a model). Both disks are empty in both histories, and the commit counter is gone. Two images that are restored together have the same argument, against a power loss of both.
Only the reader's own memory differs, so the answer must give it something to compare.

**Closed as a limit.** The stream's first message has `Kestrel-Stream-Start`, or `Kestrel-Gap-Unverified` after two images ([the marks](../unverified-answers.md)). The random test no longer excuses such a repeat without one.

**Verdict** of an independent checker (a model): WRONG84 is a limit. The marks are on the stream's first message after the loss, which need not be the repeat itself, so a reader must remember that it has seen one.
The manual says so. With real daemons, no restart set either mark.
