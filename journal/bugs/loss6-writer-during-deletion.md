# A writer that opened an outbox file during its rename wrote to a deleted file

**Found by** a review of the code (a model).

**Cause.** `open` resolves the name first and takes write access later. Between the two, no lease shows the writer. The
outbox renamed, checked and unlinked within microseconds, so one preemption there was enough.

**Fix, in part.** The renamed file now stays for at least 1 s, and is checked for writers and changes after that. It
gets its name back if it has changed. A writer that is suspended inside its `open` for longer still loses its bytes:
`tests/cases/files-suspended-writer.py` shows that with `O_PATH`.

**What does not close it.** Linux has no call that waits for lookups in progress, or that counts a name's references.
`IN_DELETE_SELF` shows the last reference, but only when the data is gone. Keeping the data through a second hard link
would need a permission that the daemon lacks for other users' files. These were reasoned through and not built.

**Cost.** A file's space is freed 1 s later, and its name can be sent again only then. Test:
`PeerOutboxTest.KeepsTheBytesOfAWriterThatResolvedTheNameBeforeTheRename`.

**A design that closes it where links are allowed.** Rename the file into a private directory, link it to its staged name, and delete the first name
and the directory. The directory's `IN_DELETE_SELF` should then come only after the last lookup has ended, while the data is still there. It was not built: the
packaged daemon has no `CAP_FOWNER`, so it cannot link other users' files, and any reader would hold up the deletion.
