# A file that was linked into several outboxes arrived repeatedly

**Found by** two independent testers (models).

**Cause.** The id contained the change time, which the daemon's own deletion of one link set on the others.

**Fix.** An outbox file's id has the birth time in its place. One inode may be linked in again to send it again, so the
id has to end with the file: the sender renames the file, syncs, sends a release record, and unlinks. The ids are in the
staged name, so this needs no other state and survives a restart. The release moves the ledger entry to the id with the
change time, which still recognizes a disk that is restored from an image. A query has both ids, so the ledger and the
partial files of 0.1.0 resume.

**Rejected.** Ignoring the change time only in memory repeats the file after a restart. Deleting all links together
waits for the slowest peer.

**Wrong guesses.**

- The first version dropped the change time for `kestrel send` too, and had no birth time. A reviewer (a model) sent A, B and the
  restored A: the last was skipped, and from an outbox it was deleted unsent. Commands have the id of 0.1.0 again, and an arrival from
  an outbox deletes the unreleased entries of its name.
- The same reviewer's logger wrote to the original of a staged link, which then arrived as `recovered-HASH`. A staged file that has
  another link is now deleted, and one with a writer keeps its name in memory.
- The seeded test found that a failed sync dropped the removal, so that the next link of the inode was deleted unsent, and that an id
  derived from one content could carry another.

**Cost.** Each batch of deletions has a sync at the sender, a round trip, and a ledger commit. A query is 16 bytes
longer, and has the directory's name.

**Tests.** `PeerOutboxTest.SendsAFileOnceWhateverHappensToItsOtherLinks`, `AddsAFileEachTimeOneInodeIsLinkedAgain`,
`SendsAFileAgainThatAnotherHasReplacedBeforeItsConfirmation` and `RandomSourceTest`. The last has 12 seeds, and passed
with 1,500. It allows a second arrival from a later command if the source's change time was set in between.
