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
