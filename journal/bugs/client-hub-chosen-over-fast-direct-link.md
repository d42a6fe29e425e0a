# A viewer beside the drone asks the hub

**Found** by an independent tester (a model), on real daemons. A viewer with a fast link to the drone and weak LTE to the post gets about 2% of the group video.

**Cause.** The choice of the source ignores the hub's rate and the viewer's losses.

**State.** Open. No fix has been tried.

**Test.** `tests/cases/client-hub-chosen-over-fast-direct-link.py`, expected to fail.
