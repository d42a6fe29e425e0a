# After the sender's restore, files reached a second post without the mark

**Found by** an independent tester (a model). Five messages were marked, and five files were not.

**Cause.** A file was marked only by the inbox ids in the outbox, which the image lacked.

**Fix.** The files that wait for the role through a reboot are marked, as its messages are. That needs extended attributes.

**Tests.** `RoleOutboxTest.FileThatWaitedThroughARebootIsMarked`; the case `record-role-file-repeats-unmarked`.
