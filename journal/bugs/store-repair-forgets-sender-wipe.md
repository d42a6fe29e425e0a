# A repair forgot that a sender had been wiped

**Found by.** The random bulk test, at 1 of 10,000 seeds, once it required a mark on a repeat under a new id.

**How it showed.** After both nodes had lost a disk and the receiver had repaired a flipped bit, a repost arrived without `Kestrel-Possible-Repeat`. A new stream also lacked its `Kestrel-Gap`.

**Cause.** The repair did not copy the table `peers`, which has the sender's store id and the time of its last change.

**Fix.** It copies those two fields.

**A wrong rule.** Another seed failed through the checker, which took any wipe that the receiver had seen for evidence of an earlier one that it had not. It now excuses that.
Seed 9436 still fails through a similar rule: after the restore of an empty backup, the checker takes a later rollback for evidence of that loss. Excusing a `wipe_number` of 0 makes it pass.

**Test.** `BulkLossEvidenceTest.RepairKeepsTheEvidenceOfASendersWipe`.
