# The hub discards video that only its sender classifies

**Found** by an independent tester (a model), on real daemons. Group video that only a rule on the camera's node makes `video` stops at the post. Give the post the same rule.

**Cause.** The hub classifies the packet again by its own rules.

**State.** Open. No fix has been tried.

**Test.** `tests/cases/client-hub-drops-video-without-rule.py`, expected to fail.
