# A writer that opened an outbox file during its rename wrote to a deleted file

**Found by** a review of the code (a model).

**Cause.** `open` resolves the name first and takes write access later. Between the two, no lease shows the writer. The
outbox renamed, checked and unlinked within microseconds, so one preemption there was enough.

**First fix.** The renamed file stays for at least 1 s, and is checked for writers and changes after that. It gets its
name back if it has changed.

**Second fix.** Before the deletion, the entry moves to a new directory, a hard link takes its place, and the entry and that
directory are deleted. An unfinished `open` references the entry, and the entry its directory, so the directory's inotify watch ends only
after the last such call. The link keeps the data until then. A reader looks the same, so such a file no longer reserves its name or
counts for `kestrel wait --bulk`. Its space would not be free anyway. A reviewer (a model) showed that it counted again after a restart, until the
peer answered, so its name now records the release.

**What that left.** Only the 1 s protected a file that the daemon cannot link: another user's that it may not write (the packaged daemon lacks
`CAP_FOWNER`), or one on FAT or a full disk. The same held if the daemon restarted during the suspension, which ends the watch.

**Third fix.** [The file is kept](../keep-sent.md) for an hour, which needs only a rename. A late writer's close, or the daemon's next start, returns it to the outbox, and
its hash is compared before the deletion. The check for references now comes at that deletion.

**The limit.** A file that cannot be linked is protected for as long as it is kept: the hour, or as little as 1 s if space is short. Take two histories in which the disk is full and
such a file has been sent. In one a process is suspended in its `open`, and in the other none is. No call tells them apart, as the next paragraph shows. The second requires the deletion, or the disk stays full for good, and the
first forbids it.

**What does not close that.** Linux has no call that waits for lookups in progress, or that counts a name's references. The file's own
`IN_DELETE_SELF` comes only when the data is gone, and a descriptor that keeps the data is itself a reference. `CAP_FOWNER` in the unit would let
the process that parses network input change the mode of any device, so it was not added.

**Cost.** A file's space is freed 1 s later, and its name can be sent again only then. Each deletion creates and deletes a directory.

**Tests.** `LateWriterTest`, `KeptFilesTest.FindsTheBytesOfALateWriterAfterARestart`, and the cases `files-suspended-writer` and `files-suspended-writer-of-other-user`.

**Verdict** of an independent checker (a model): the limit is rejected, and LOSS6 is open again with what remains.

- The second history requires the deletion only if the disk is full. The daemon also deletes after 1 s when the keep budget refuses a file, and with `keep_sent_s = 0`. In `files-suspended-writer-on-short-disk` a file of
  6 bytes loses its writer's line while 4 of 64 MiB are free.
- The argument leaves out the restart of the old row. By the code, a file whose deletion has begun and waits for a reference is deleted after a restart, which forgets that reference. This was not run.
- No answer says that a file was deleted without the check for references. `ReferenceTracker::track_entry` returns nothing, and neither the status nor the log counts its failures.

**Fourth fix,** for those three points.

- `track_entry` says whether it worked. A file that it cannot track is *guarded*: it stays in a segment for an hour, whatever `keep_sent_s` is, and may use the reserves that other kept files leave. Guarded files are evicted
  only when they take half of the space that would be free without them, or when the inbox waits for it. So the deletion of the second history happens only when the disk needs it.
- A file with a known reference moves to a segment too, and the segment records that in an empty directory, `referenced`. A later run takes all its files for guarded, and compares their sizes and times each second.
- Each last link is deleted under an inotify watch of the file itself. That cannot save the bytes, but it is exact: the watch ends at once without a reference, and otherwise reports the write. The log, an alert and
  `late_write_count` then name the loss.

**The limit now.** A file that cannot be linked has been sent an hour ago, or the disk is full. In one history a process is suspended in its `open`, and in the other none is. The second requires the deletion. The first then loses
its bytes, and the daemon says so when that happens, unless it has restarted since the deletion.

**Not built.** Holding a descriptor of the deleted file keeps the late bytes, and the space too. Reading each task's state from `/proc` would show that none is inside a system call, but `ProtectProc` hides them.

**Tests of the fourth fix.** The last three of `LateWriterTest`, and the case `files-suspended-writer-on-short-disk`.

**Second verdict** of an independent checker (a model): the limit did not cover what the daemon did.

- Nothing requires the deletion when guarded files take half of the free space. In `files-suspended-writer-of-large-file`, a writer that was suspended for 4 s lost its line while 18 of 56 MiB were free.
- The alert came only when the bytes were lost, and not at all after a restart. No answer said that a file was deleted unchecked.
- The argument did not say why the hour requires a deletion.

**Fifth fix.** Guarded files are evicted only when the free space is below the inbox's reserve, or the inbox needs it. The status counts each unchecked deletion in `unverified_deletion_count`.
The first attempt still failed the case, because the budget compared a new file with the free space, although its blocks are already allocated.

**Why the hour requires the deletion.** The manual has promised since 0.2.0 that the outbox deletes a confirmed file, and `keep_sent_s` says when. Another user's read-only file is the common case for the packaged daemon.
Without the deletion, that promise would fail for nearly every file, and every vehicle's disk would stay at its reserve.

**The checker accepts this limit.** The daemon cannot tell the two histories apart, the one without a writer requires the deletion, and the status says what the daemon did not know. The
cases `files-suspended-writer-of-*` and `files-suspended-writer-on-short-disk` pass. The count starts again with the daemon. For a file that the daemon may write, as on FAT, it could still hold a descriptor, free the
blocks, and send what a late writer adds. That was not built.
