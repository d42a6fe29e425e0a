# A message that was never sent kept `may_have_arrived`

**Found by.** An independent tester (a model).

**How it showed.** A message expired while its peer was away. After the peer's reboot and a restart of the sender, the flag never cleared.

**Cause.** How far an epoch had been sent was kept only in memory, so after a restart all of it counted as sent.

**Fix.** That number is written to the commit counter's file before the frames are queued. The file is a hash table by epoch, and a missing entry means that all may have been sent.
Each recovery invalidates the entries.

**Attempts and cost.** A record in the database was rejected, because a read-only store sends and cannot write it. The cost is one unsynced write of 16 bytes for each epoch and step that sends,
and up to 1 MiB of `/run`.

**What remains** (`store-unsent-message-stays-uncertain-after-reboot`). A boot with a read-only disk sends and leaves that disk unchanged, so after a reboot nothing proves that a message was not sent.
The flag then stays if the peer cannot rule out an arrival either: after its own reboot, or at its first contact with a new store id of the sender, which can be a backup that has sent to an earlier
disk. A record check (a model) counted 19 answers of the last kind. Clearing the flag would deny the arrival of a message that was read.

**Test.** `BulkLossEvidenceTest.RestartKeepsTheKnowledgeOfWhichMessagesWereSent`, `MessageThatAReadOnlyStoreSentMayHaveArrived`, `BulkCommitCounterTest`; the case `store-unsent-message-stays-uncertain`.

**The two histories (WRONG85).** In A the message is never sent, and both nodes reboot. In B the sender boots once with a read-only disk and sends it, the reader acknowledges it, the receiver gets back an earlier image,
and both reboot. A calls for a clear flag, and B forbids it.

**Checked** by a second engineer (a model). The disks are equal in both. In the case, the receiver's boot began before the post, which would exclude B, but the sender cannot prove that: it has no reading of that boot,
and no bound on its own time without power. A wiped sender has the same pair, because its new store id can be a backup's.

**Closed as a limit.** The flag is itself the mark, and the manual now defines it as an arrival that cannot be ruled out. The case demands it after the reboot, and its absence after a restart.

**Verdict** of an independent checker (a model): WRONG85 is a limit. B does not depend on the choice that a read-only store sends: an image of the sender from before the transmission gives the same disk. The flag
states only that an arrival cannot be ruled out, and the control shows that it clears after a restart.
