# `--remove-interface` reported success and removed nothing

**Found by** an independent tester (a model): without the daemon's `--config`, the command exited with 0 and [the persistent interface](sec1-hang33-stopped-daemon.md) remained.

**Cause.** It did not check that the interface was gone.

**Fix.** It then fails, and names the file to pass.

**Test.** `TunRoutesTest.ARemovalThatLeavesTheInterfaceFails`.
