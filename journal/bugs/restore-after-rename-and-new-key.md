# A backup from before a rename and a new key strands its backlog

**Found by** an independent tester (a model). After the restore, 0 of 5 confirmed messages were sent, and nothing said why.

**Cause.** The store finds a peer by its key or its name, and the backup knows neither the new key nor the new name.

**Why it stays.** That store and that configuration are exactly those of a node whose peer was removed and replaced by an unrelated vehicle,
perhaps at the same address. Sending would be right in one case and a misdelivery in the other, so only the operator can decide.

**Change.** An alert names a peer that has stored messages and is not configured, and the manual gives the order of the steps.

**Tests.** `NodeRoutesTest.AnAlertNamesAPeerThatHasMessagesAndIsNotConfigured`. The case `operator-restore-after-rename-and-new-key` shows the bug.

**A peer that the backup has met** shows the same store id under its new name and key. That is no proof: the id has 32 bits, the peer states it itself, and a cloned disk has it too. Following it would
hand messages to a key that the operator never named for them, so it is not used.
