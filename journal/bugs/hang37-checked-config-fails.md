# A file that `check` accepted made the next start fail

**Found by.** An independent tester (a model).

**How it showed.** `mtu = 1200` with an IPv6 prefix or group, or a link on the tunnel's own interface, passed `check` and a
reload. A dashboard port in use also ended the daemon.

**Cause.** Only the node's own addresses raised the minimum MTU. Every listener's failure was fatal.

**Fix.** `check` refuses those files. A dashboard that cannot listen is an alert, and is tried again each second.

**Test.** `ConfigTest.ReportsLineKeyAndRemedy`, `DashboardTest.PortInUseIsAnAlertUntilItIsFree`; the case
`operator-checked-config-fails`.
