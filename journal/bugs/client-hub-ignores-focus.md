# The focus has no effect behind the hub

**Found** by an independent tester (a model), on real daemons. A confirmed video focus has no effect on group video that a post passes on.

**Cause.** The hub's copies have the hub's own focus, and not the origin's.

**State.** Open. No fix has been tried.

**Test.** `tests/cases/client-hub-ignores-focus.py`, expected to fail.
