# A second camera never gets a turn

**Found** by an independent tester (a model), on real daemons. Of two streams of one drone with equal priority, on a link that carries one, the second never gets a turn.

**Cause.** On a path without an allocator, nothing makes the running stream yield.

**State.** Open. No fix has been tried.

**Test.** `tests/cases/client-second-camera-never-gets-a-turn.py`, expected to fail.
