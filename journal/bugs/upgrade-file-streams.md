# The upgrade purged streams by prefix, and a running `kestrel send` waited without end

**Found by** an independent tester (a model).

**Cause.** The migration deleted every message on a stream that began with `kestrel.files.` or `kestrel.file-replies.`,
at any time, while the API still confirmed posts to them. That lost a user's messages, the stored requests of an
interrupted command, and every request of a command of 0.1.0.

**Fix.** Only the 34 names of 0.1.0 are special. A post to one gets 400, which ends the old command with the remedy. A
command's stored requests are delivered and applied under the id that a rerun uses. The outbox's are still deleted: its
files remain and resume, and its new ids cannot be derived from the old requests, so applying both could publish a file
twice.

**A wrong guess.** The first decoder took the version byte of 0.1.0 for a trailer, and so did its unit test. An upgrade of two real daemons
showed that the stored file did not arrive. In that run the ledger is kept too, and a 30 MB file with 22 MB at the peer takes 8 MB more.

Tests: `StoreMigrationTest`, `StoredRequestTest` and `WaitFilesTest.RefusesOnlyTheStreamsThatVersion01Reserved`.
