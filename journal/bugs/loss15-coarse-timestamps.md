# With timestamps of 1 s, a replaced outbox file was deleted unsent

**Found by** an independent tester (a model).

**Cause.** The size and the timestamps were taken as proof that the file to delete was the one that had been sent.

**Fix.** A first fix waited 2 s longer where timestamps are whole seconds. That passed the tester's case, but still
trusted the metadata. The sender now hashes the file again after the confirmation, and deletes only that inode in that
version. Cost: see [wrong24-send-changed-file.md](wrong24-send-changed-file.md). Test:
`PeerOutboxTest.SendsAReplacementWithTheSameSizeAndTime`.
