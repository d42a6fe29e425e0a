# `doctor` and the status passed a receiver whose inbox was full

**Found by** an independent tester (a model). Only the senders reported it.

**Cause.** `doctor` checked the space of the state directory alone, and the status had only the outbox's problems.

**Fix.** `doctor` applies the receiver's own rule for space to the inbox. The status names the newest file that the inbox has deferred for any reason,
until it accepts that file or the sender has not asked for 6 minutes.

**Tests.** `DoctorSpaceTest`, `WaitFilesTest.StatusNamesAFileThatTheInboxHasNoSpaceFor`.
