# A viewer gets the group video of only 32 senders

**Found** by an independent tester (a model), on real daemons. A viewer gets the group video of at most 32 senders, with no alert. Members that send only RTCP count too.

**Cause.** `VideoRelay` ignores origins beyond a fixed count.

**State.** Open. No fix has been tried.

**Test.** `tests/cases/client-hub-rtcp-reports-block-video.py` and `tests/cases/network-viewer-limited-to-32-cameras.py`, expected to fail.
