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
