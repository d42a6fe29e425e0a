# Undefined behavior at shutdown, and priority inversion

**Found by.** A code review by a model. Neither was reproduced.

**How it showed.** Only in the code.

**Cause.** The engine was destroyed after its thread, whose packet pool its buffers belong to. The real-time thread took plain
mutexes that ordinary threads hold.

**Fix.** A shard destroys its engine on its own thread. The event loop and the store's channel use a mutex with priority
inheritance.

**Test.** A packet buffer checks that its thread's pool holds it, so `KestreldPairTest.StopsWithUnacknowledgedPackets` aborts without the
first fix. `PriorityMutex.OwnerInheritsThePriorityOfARealTimeWaiter` fails with a plain mutex.
