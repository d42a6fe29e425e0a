# Received files did not get the group of a setgid inbox

**Found** in a review of the code, and by an independent tester (both models). The group could not read them.

**Cause.** Each new directory got its parent's mode by `fchmod`, without the setgid bit that it had inherited.

**Fix.** Below a setgid directory, `mkdirat` sets the whole mode, in a thread that has a umask of its own. An `fchmod` with the bit is only the fallback,
because the unit's `RestrictSUIDSGID` refuses it, and the kernel clears the bit for a user outside the group.

**Limit.** A file gets its group in `INBOX/.kestrel`, so a directory that is older than the bit needs `chgrp` and `chmod`, as the manual says.

**Test.** `InboxGroupTest`.

**Case.** `files-inbox-drops-setgid`.
