# `kestrel send` failed if the daemon died during its first request

**Found by** [the audit](../audit.md). One command failed for lack of a daemon, although it had started 1.1 s before the kill. That run's CPUs were
saturated, and it was not traced.

**Cause.** The transfer outlasts a restart, but the request before it, which shows that the daemon runs and can wait 3 s for a look-up, did not. This
is the one path in the code that fits, unless the process had not connected at all after 1.1 s.

**Fix.** A connection that the daemon has accepted and then lost counts as a running daemon. With no daemon at all, the command still fails at once.

**Tests.** `SendCommandTest.OutlastsADaemonThatDiesDuringTheFirstRequest`.
