# A route that the kernel refused passed a reload and stopped the next start

**Found by** an independent tester (a model). On a host with IPv6 disabled, a peer's new IPv6 prefix was accepted by `check` and by a
reload. The next start failed, so IPv4 commands stopped too.

**Cause.** A reload logged an error of `configure_tunnel`, and a start exited on it.

**Fix.** Both continue with the other addresses and routes, and the status has a failing alert until the kernel accepts all of them and
the packet filter. Refusing the file in `check` would not do: the sysctl can change later.

**Test.** `KestreldTest.StartsAndAlertsIfTheKernelRefusesARoute`.
