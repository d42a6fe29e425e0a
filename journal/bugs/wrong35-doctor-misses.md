# `doctor` passed four faults

**Found by.** An independent tester (a model).

**How it showed.** It had no finding for a changed peer key, an inbox of `root:root` with mode 0775, an endpoint without a route
on a bound link, and an interface that had lost its IPv4 address.

**Cause.** It compared only names with the daemon, assumed that the daemon was in every group, skipped bound links, and counted
the link-local address.

**Fix.** The status has a digest of the file's text and the public key, so any difference shows. The daemon's groups come from its
socket. A bound link needs a route in some table. A link-local address counts only if an endpoint has one.

**Attempts and cost.** Connecting a bound socket does not find a missing route, because IPv4 then takes the address for a
neighbor. An edit of a comment is now also a warning until the next reload.

**Test.** `tests/cli/doctor_test.cpp`; the case `operator-doctor-misses`.
