# Undefined behavior at shutdown, and priority inversion

**Found by.** A code review by a model. Neither was reproduced.

**How it showed.** Only in the code.

**Cause.** The engine was destroyed after its thread, whose packet pool its buffers belong to. The real-time thread took plain
mutexes that ordinary threads hold.

**Fix.** A shard destroys its engine on its own thread. The event loop and the store's channel use a mutex with priority
inheritance.

**Test.** None shows either fault. `tests/daemon/kestreld_test.cpp` stops daemons with packets in flight, but the sanitizer build
has no pool.
