# A second video group stops a drone's first

**Found** by an independent tester (a model), on real daemons. If a drone sends video to two groups and the post lists only one, that one stops at every viewer.

**Cause.** `VideoRelay` keeps one subscription for each origin, although the hub is chosen for each group.

**State.** Open. No fix has been tried.

**Test.** `tests/cases/client-hub-second-group-stops-video.py`, expected to fail.
