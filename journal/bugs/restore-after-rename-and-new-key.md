# A backup from before a rename and a new key stranded its backlog (LOSS45)

**Found by** an independent tester (a model). After the restore, 0 of 5 confirmed messages were sent, and nothing said why.

**Cause.** The store finds a peer by its key or its name, and the backup knows neither the new key nor the new name.

**Why the daemon does not decide.** That store and that configuration are exactly those of a node whose peer was removed and replaced by an unrelated vehicle,
perhaps at the same address. Sending would be right in one case and a misdelivery in the other. A peer that the backup has met shows the same store id under its new name and key,
but that is no proof: the id has 32 bits, the peer states it itself, and a cloned disk has it too.

**Fix.** An alert names the peer and `kestrel bulk redirect FROM TO`. The command moves the outbox's epochs, finished epochs and keys to the other peer in one transaction, and rewrites no message.
The epochs keep their ids, so a receiver that knows them resumes at its watermarks, and any other looks like a wiped one.

**What a move alone would have got wrong.**

| Fault | Remedy |
| --- | --- |
| A receiver with a new disk has already asked which messages may be repeats, and was told none. | Each epoch records how far it had been sent, and those messages carry their own mark. |
| The new peer's clock readings would correct a downtime for the second time. | The epoch records which downtime has been confirmed. |
| Later posts would join an epoch that the receiver has put before the backlog. | Every stream starts a new epoch. |

**Options.** Posting the messages again under the new name gives them new ids, so a receiver that has read them gets them twice. Giving the old record the new name and key works only until the new
peer has a record of its own, which it has from the first start.

**Cost.** If the receiver has already had the same stream under the new name, the backlog reaches it out of the sender's order of epochs, which it reports as a gap.

**Tests.** `BulkRedirectTest`, `BulkRedirectCrashTest`, `DaemonCommandTest.RedirectGivesTheMessagesOfARemovedPeerToAnother`; the case `operator-restore-after-rename-and-new-key`.
