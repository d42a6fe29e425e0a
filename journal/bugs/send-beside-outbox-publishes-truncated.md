# A command beside the outbox published a truncated file

**Found by** an independent tester (a model), with no fault injected. `kestrel send` ran on a file that the outbox was also sending. The
inbox got the whole file and a second one with a fifth of the bytes, which the command reported as delivered.

**Cause.** The receiver had two ways to a publication. One hashed the file. The other, for a crash between the ledger's commit and the
rename, took "an entry and a partial file" as proof of an earlier verification. That held until the outbox's release began to move its
entry to the version id, which also names a command's partial file.

**Fix.** The second way is gone. An entry that has a partial file is withdrawn, and the file is an ordinary unfinished one, which the
sender's last record has hashed again. The rename is a method of `VerifiedFile`, which only the comparison of size and hash can construct, and
it refuses a file whose size or modification time has changed since. A release also deletes a command's partial file of the same version,
so the command ends with `already_delivered` and sends nothing more.

**Rejected.** Only deleting the partial file at the release fixes this input, but leaves the inference, and a ledger that an older daemon
left in that state. Answering "duplicate" when the partial file does not match the entry would lose a file that was verified, never renamed,
and then damaged.

**Cost.** One `fstatat` for each file. After a crash, each file that was verified and not renamed is hashed again and costs one commit.

**Tests.** Three in `ReceiverTest`, and the case `files-send-beside-outbox-publishes-truncated`. `RandomSourceTest` missed the bug because its two
senders had separate files. A second command now sends the outbox's files and their hard links, and one of the 12 seeds fails without the fix.
