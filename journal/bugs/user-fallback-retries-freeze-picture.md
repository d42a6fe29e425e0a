# Retries of the main stream freeze a fallback

**Found** by an independent tester (a model), on real daemons. Behind a token-bucket shaper of 1 Mbit/s, the status shows 17 Mbit/s of usable video, and each retry of the main stream freezes the fallback for 1 s.

**Cause.** Probably the shaper's burst is taken for the link's rate. This was not traced.

**State.** Open. No fix has been tried.

**Test.** `tests/cases/user-fallback-retries-freeze-picture.sh`, expected to fail.
