# A repeated file arrived without its mark (WRONG121, WRONG122, WRONG130)

**Found by** an independent tester (a model), who looked for each way from a kept or staged file back into the outbox. A file there is a new one to the daemon, so the receiver gets no `user.kestrel.possible_repeat`.

**WRONG121.** If the peer lost its disk between the confirmation and the release, and the file was not kept, it returned to the outbox with the mark only in memory. A restart during the second transfer lost the mark.
Such a file is now kept whatever the budget and `keep_sent_s`, until the peer has it again. That takes no more space than the outbox did.

**WRONG122.** A repeat that the receiver refuses, or that cannot be read, returns to the outbox, where the user can rename or delete it. It later arrived without the mark. So did the file of WRONG121 after a restart, if the
disk was too full for a manifest. An empty file in the peer's directory now holds the mark. Its name has the file's size and modification time, so it follows a rename, and it is deleted when the directory has no file left.
An extended attribute on the source would not work on another user's file, which is the usual one under the systemd unit. Leaving a refused file in its segment would need a command that discards it.

**WRONG130.** The application takes a file, and the receiver is wiped before the sender has the confirmation. The sender's next query found nothing, and the file arrived again unmarked. This was a suspicion until
`UnconfirmedFileIsMarkedAfterAWipe` showed it.

| Option | Result |
| --- | --- |
| Mark each file whose last record was lost | Every restart of the receiver marks files that it can prove never to have had. |
| Compare the ledger's run | A run ends at each restart too. |
| A random id in the ledger | A restored ledger has the same. |
| A hash of the boot id and of the ledger's inode and birth time | Chosen. It survives a restart of the daemon, and no wipe, copy or reboot. |

Each reply has that *inbox id*. A file's last record names the id that the sender expects, and any other inbox takes it for a query. So the sender knows every inbox at which the file may have arrived, and marks it at the second.
Before the first such record, it syncs an empty file with the id in the peer's directory, and it deletes that when no file is unconfirmed. After a restart, that id stands for all files in the directory, so an entire backlog is marked
if both nodes fail during one transfer. The mark no longer lets an equal file in the inbox stand for the new one. Only a file that was confirmed does that.

An image of the inbox's disk that is restored without a reboot kept the id, until [a later fix](inbox-restored-in-place-unmarked.md).

**A wrong guess.** Two kept links of one file have one version id, and can pass to one peer. That seemed to break the matching of releases, but real daemons and a unit test both offered them correctly.

**Tests.** `RepeatSenderTest` and `RandomDiskLossTest.EachRepeatIsMarked`; the cases `files-repeat-unmarked-after-restart` and `files-refused-repeat-unmarked`.
