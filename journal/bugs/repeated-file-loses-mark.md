# A repeated file arrived without its mark (WRONG121, WRONG122)

**Found by** an independent tester (a model), who looked for each way from a kept or staged file back into the outbox. A file there is a new one to the daemon, so the receiver gets no `user.kestrel.possible_repeat`.

**WRONG121.** If the peer lost its disk between the confirmation and the release, and the file was not kept, it returned to the outbox with the mark only in memory. A restart during the second transfer lost the mark.
Such a file is now kept whatever the budget and `keep_sent_s`, until the peer has it again. That takes no more space than the outbox did.

**What remains (WRONG122).** A repeat that the receiver refuses, or that cannot be read, returns to the outbox, where the user can rename or delete it. It later arrives without the mark. So does the file of WRONG121 after a restart, if the
disk is too full for a manifest. An extended attribute on the source would not work on another user's file, which is the usual one under the systemd unit. Leaving a refused file in its segment would keep the mark, and needs a
command that discards it.

**A wrong guess.** Two kept links of one file have one version id, and can pass to one peer. That seemed to break the matching of releases, but real daemons and a unit test both offered them correctly.

**Tests.** `RepeatSenderTest.FileThatIsLostBeforeItsReleaseKeepsItsMarkThroughARestart`; the cases `files-repeat-unmarked-after-restart` and `files-refused-repeat-unmarked`.
