# A stalled disk let one client take 263 MiB, and a slow reader was cut off

**Found by.** An independent tester (a model).

**How it showed.** With the store's file system frozen, a client that posted 4 MiB, gave up and repeated raised the daemon to 281
MiB. A client that read at 10 kB/s lost its connection.

**Cause.** Closing a connection released its memory budget, while a worker still held the body. A response made progress only when
the socket became writable, which needs most of its buffer to drain.

**Fix.** The worker pool has a budget of its own, which a job holds until it ends. A reader's progress is measured by the socket's
unread bytes.

**Attempts and cost.** Letting the job own the connection's reservation would release it on a worker, and at shutdown after its
budget was gone.

**Test.** `RequestGuardTest.JobsOfDepartedClientsHoldBoundedMemory`, `tests/api/slow_client_test.cpp`; the cases
`guard-body-memory-stalled-disk` and `guard-slow-reader-cut`.
