# `kestrel wait --bulk` reported success while files were in transit

**Found by** a review of the changelog (a model). In 0.1.0 it missed only a file that had just been put in the outbox.

**Cause.** Files left the bulk store, whose counters were all that the command read.

**Fix.** It also reads `GET /v1/files`, which counts the running commands and answers after a new scan of the outbox.
For 2 s after a start it waits for commands to connect again. The first version also waited for a file that is open for
writing. A reviewer (a model) pointed out that a logger always has one, so such a file is only named. Cost: the wait
ends 1 s after the last confirmation, when the outbox is empty.

Tests: `WaitFilesTest`, and `test_wait_covers_the_outbox_and_a_command` in `system.OutboxTest`.
