# After a reboot, delivered messages wait for their sender

**Found by.** An independent tester (a model).

**How it showed.** A read got a plain 204 for as long as the sender was away.

**Cause.** A reboot cannot be told from a [restored disk](wrong5-receiver-rollback.md), whose messages may have been
acknowledged.

**Fix.** **Open.** The 204 now has `Kestrel-Inbox-Closed`, and `allow_repeats=true` reads at once.

**Attempts and cost.** A mark of a clean stop would not help, because backups are taken after one.

**Test.** The case of this name still fails.
