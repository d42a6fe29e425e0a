# `kestrel doctor` failed after a vehicle with a LAN was revoked

**Found** by an independent tester (a model). It reported that the LAN was not routed to the tunnel, and advised renumbering the overlay.

**Cause.** It checked the routes of every `[[peer]]` table in the file, also of those that a policy has revoked.

**Fix.** It checks the tables whose peers the running daemon lists.

**Test.** The test of `diagnose_routes` in `tests/cli/daemon_commands_test.cpp`.
