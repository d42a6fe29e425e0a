# Relayed messages expire on an idle mesh with jitter

**Found** by an independent tester (a model), on real daemons. With about 10 ms of jitter on a mesh, a relayed node's uploads fall to 35 kbit/s. If it also sends `default` traffic, its confirmed messages can all expire.

**Cause.** `hop_delay.cpp` marks jitter as a queue, and `RouteLoadLimit` then holds `default` and bulk together at 4 kB/s.

**State.** Open. No fix has been tried.

**Test.** `tests/cases/record-relayed-upload-expires-on-jitter.py`, expected to fail.
