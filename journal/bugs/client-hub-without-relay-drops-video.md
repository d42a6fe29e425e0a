# A post without `relay` discards group video

**Found** by an independent tester (a model), on real daemons. A member post with `relay = false` takes all group video, and viewers get none.

**Cause.** The sender and the viewer choose it as the hub without checking that it forwards.

**State.** Open. No fix has been tried.

**Test.** `tests/cases/client-hub-without-relay-drops-video.py` and `tests/cases/network-post-without-relay-swallows-video.py`, expected to fail.
