# A test of the TUN device hung now and then

**Found by.** A failed CI run; a model found the cause.

**How it showed.** `SplitsAUdpBatchIntoDatagramsThatTheKernelAccepts` waited 60 s for a datagram, in 37 of 400 runs while other
processes created network namespaces.

**Cause.** The kernel installs the local route of an IPv6 address in a work queue, after `ip address add ... nodad` has returned.
A packet that arrives before that is not local.

**Fix.** Every test that adds such an address waits for its route.

**Test.** The tests themselves, repeated beside that load.
