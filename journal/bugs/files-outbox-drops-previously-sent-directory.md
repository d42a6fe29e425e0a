# The outbox deleted, unsent, a directory that a command had delivered

**Found by** an independent tester (a model).

**How it showed.** `kestrel send flight/`, the receiver's copy was deleted, and `flight` was moved into the outbox. Its files were deleted, and none arrived.

**Cause.** Moving a directory keeps its files' change times, so their version ids were the command's ids. The outbox asks for the version id to
recognize its own earlier arrivals: those of version 0.1, and those of a disk that is restored from an image. The ledger did not record an entry's origin.

**Fix.** Ledger format 3 records it, and a command's entry never stands for an outbox file. Older entries have no origin. They count only while the
peer's directory is older than the daemon's start and has not yet been empty, which each query says. An extended attribute keeps that through restarts and renames,
which a reviewer found missing.

**Failed attempt.** The outbox at first withheld the version id after its first empty scan. A reviewer showed duplicates from a restored disk that is
mounted late, and from a directory that is renamed after the upgrade.

**What remains.** A directory that version 0.1 sent with a command is still taken for delivered if it joins an existing peer's directory before that is first empty after the upgrade. Without extended attributes, that holds after each start.
Neither node has a record that tells it from a file whose confirmation the upgrade cut off. Ignoring the old entries would deliver every such file twice.

**Tests.** `LedgerIdentityTest.OutboxSendsADirectoryThatACommandHasDelivered`, `EntryWithoutAnOriginStandsForNoFileThatWasAddedLater`.
