# After a reboot, delivered messages wait for their sender

**Found by.** An independent tester (a model).

**How it showed.** A read got a plain 204 for as long as the sender was away.

**Cause.** A reboot cannot be told from a [restored disk](wrong5-receiver-rollback.md), whose messages may have been
acknowledged.

**Fix.** A clean stop writes a record that is bound to the last commit and to the inodes and change times of the files, which no
copy keeps. If it is valid, the inbox opens once the peer has answered, or after 5 s without the peer. An upgrade within one
boot counts the same.

**Attempts and cost.** A plain mark of a clean stop would not help, because backups are taken after one. A block-level image
that was taken after a clean stop has a valid record, so with its peer away it repeats messages, marked as possible repeats, as
0.1.0 did unmarked. The disk after a power loss is byte for byte a restored image of a running node, so its inbox still
waits for the peer.

**Test.** `BulkRebootTest`, `BulkStopRecordTest`; the case of this name.

**After review** (a model). A state directory that was moved back passed for a reboot, so its change time counts too (`store-moved-back-state-repeats`).
The record's space is taken at the start, since a full disk could not save it (`store-full-disk-reboot-closes-inbox`). The new columns
made a store of the previous commit look damaged, so the format version is 3, and 2 is refused untouched.

**Why the rest cannot be fixed (WRONG47).** Take a block-level image at time T, and let the sender be away after the next boot. In one history the power fails at T
(`store-inbox-closed-after-power-loss`). In another the reader acknowledges the messages, and the image is written back (`data-receiver-rollback`, partitioned). The two nodes
boot with equal disks and hear nothing. The first case requires a read to return the message, and the second forbids it. No creation time, counter or stop record
differs, and a third node cannot know of acknowledgements made out of range. Only storage outside the disk, such as a TPM counter, could tell. Opening the inbox would bring
back a repeat, which is worse than a wait that the response names and that `allow_repeats=true` ends.

**Checked** by a second engineer (a model). The recovery reads the header, the commit counter, the stop record and the run marker. The reboot erases the counter, and the image has the other three, so both histories give
the same input. No part is left over: a message that arrives after the reboot follows the peer's watermarks, which open the inbox.

**Closed as a limit.** The answer already said what it withholds. The case now demands `Kestrel-Inbox-Closed`, and `Kestrel-Possible-Repeat` with `allow_repeats=true`.

**Verdict** of an independent checker (a model): WRONG47 is a limit. The two histories cover the whole old row, and the read names what it withholds. With real daemons, kills and clean restarts within
one boot closed no inbox and marked no message.
