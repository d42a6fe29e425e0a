# A star fleet gets no group video

**Found** by an independent tester (a model), on real daemons. With `peers = "post-*"`, no viewer gets a drone's group video or `default` packets.

**Cause.** A viewer subscribes, even at the post, only to an origin that is its peer.

**State.** Open. No fix has been tried.

**Test.** `tests/cases/network-star-fleet-gets-no-group-video.py`, expected to fail.
