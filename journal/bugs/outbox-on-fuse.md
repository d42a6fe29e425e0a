# A sent file never left an outbox on FUSE

**Found by** a review of the kernel's interfaces (a model), and confirmed on ntfs-3g: the file arrived once and stayed, so `kestrel wait --bulk` timed out.

**Cause.** Every rename used `RENAME_NOREPLACE`, which a FUSE file system without `FUSE_RENAME2` answers with `EINVAL`.

**Fix.** The flag matters only for a name that a user can create meanwhile. The staged, kept and recovered names are the daemon's own, so they get a plain rename after
a check that they are free. Only the return of a changed file to its own name still needs the flag. Without it that file becomes `recovered-HASH`, as when its name is in use.

**Rejected.** A hard link and an unlink imitate the flag, but exFAT has no links, and a crash between the two leaves both names.

**Tests.** `KeptFilesTest.NeedsNoRenameFlags`, and the case `files-outbox-on-ntfs`.
