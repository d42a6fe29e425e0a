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

**Left.** Only the 1 s protects a file that the daemon cannot link: another user's that it may not write (the packaged daemon lacks
`CAP_FOWNER`), or one on FAT or a full disk. The same holds if the daemon restarts during the suspension, which ends the watch.

**What does not close that.** Linux has no call that waits for lookups in progress, or that counts a name's references. The file's own
`IN_DELETE_SELF` comes only when the data is gone, and a descriptor that keeps the data is itself a reference. `CAP_FOWNER` in the unit would let
the process that parses network input change the mode of any device, so it was not added.

**Cost.** A file's space is freed 1 s later, and its name can be sent again only then. Each deletion creates and deletes a directory.

**Tests.** `LateWriterTest`, and the case `files-suspended-writer`. The case `files-suspended-writer-of-other-user` shows what is left.
