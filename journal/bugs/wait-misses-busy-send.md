# `kestrel wait --bulk` reported success while a `kestrel send` was busy

**Found by** a review of the code (a model), and shown by an independent tester (a model).

**Cause.** The daemon counted a command by its connection, and allowed 2 s after a start for it to connect again. A command that hashes a large
file, is blocked on its output or is suspended connects later.

**Fix.** The command holds a lock on the control socket's directory, which outlasts the daemon and ends with the process. `wait` tests it.

**Rejected.** A thread that keeps the connection does not run in a suspended command.

**Limit.** If the directory is unreadable or is replaced at the restart, only the connection counts. The systemd unit preserves it.

**Test.** `WaitFilesTest.WaitsForACommandThatHasNotConnectedSinceARestart`.
