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
0.1.0 did unmarked. **Partly open:** the disk after a power loss is byte for byte a restored image of a running node, so its inbox still
waits for the peer.

**Test.** `BulkRebootTest`, `BulkStopRecordTest`; the case of this name. The case `store-inbox-closed-after-power-loss` still fails.

**After review** (a model). A state directory that was moved back passed for a reboot, so its change time counts too (`store-moved-back-state-repeats`).
The record's space is taken at the start, since a full disk could not save it (`store-full-disk-reboot-closes-inbox`). The new columns
made a store of the previous commit look damaged, so the format version is 3, and 2 is refused untouched.
