# Multicast from several nodes collapses a slow mesh

**Found** in the simulator, while checking another fix. Three talkers on a 500 kbit/s mesh with broadcasts, or eight vehicles with 10 Hz positions on
a 2 Mbit/s mesh without them, stop all commands from the first second on. Version 0.1 does the same. **It is not fixed.**

**Cause** (from the timelines and the code). Each sender starts at, and never goes below, a rate that is too high when several share so slow a medium. The queue passes
half a second within the first second. The paths then count as failed, and copies for unreachable members are outside the limit.

**Attempt.** The overload share was applied to groups of any size above 200 ms of queue, and members heard in the last 5 s stayed under the limit. The queue then
stayed at 0.2 to 0.9 s for positions and mostly 1 to 2 s for voice, where it had reached 3 and 6 s, but under 10% of commands were on time. It was not kept.

**Cases.** `tests/cases/network-multicast-voice-overloads-slow-mesh.toml` and `network-multicast-positions-overload-slow-mesh.toml`.
