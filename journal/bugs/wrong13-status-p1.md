# Status showed P1 as holding while commands were discarded

**Found by.** An independent tester (a model).

**How it showed.** 10 to 20% of commands were discarded at the receiver or lost in the TUN queue, and the sender showed `holding`.

**Cause.** An acknowledgement said only that a frame had arrived, and the kernel's drops had no counter.

**Fix.** Acknowledgements report discards, the host's queues have counters, and the verdict is counted from both; see
[command-verdict.md](../command-verdict.md).

**A false alarm.** Twice, one case exited with 1 and the other with 2. Both runs used a copy of the programs without the lab's clock shim, so no daemon
started, and Python's traceback gave the 1. That case now exits with 2 too.

**Test.** `tests/engine/measured_status_test.cpp`, `tests/fleet/command_monitor_test.cpp`; the cases `data-status-agrees` and
`data-status-late-commands`.
