# The upgrade purged streams by prefix, and a running `kestrel send` waited without end

**Found by** an independent tester (a model).

**Cause.** The migration deleted every message on a stream that began with `kestrel.files.` or `kestrel.file-replies.`,
at any time, while the API still confirmed posts to them. That lost a user's messages, the stored requests of an
interrupted command, and every request of a command of 0.1.0.

**Fix.** Only the 34 names of 0.1.0 are special. A post to one gets 400, which ends the old command with the remedy. A
command's stored requests are delivered and applied under the id that a rerun uses. The outbox's are still deleted: its
files remain and resume, and its new ids cannot be derived from the old requests, so applying both could publish a file
twice.

Tests: `StoreMigrationTest`, `StoredRequestTest` and `WaitFilesTest.RefusesOnlyTheStreamsThatVersion01Reserved`.
