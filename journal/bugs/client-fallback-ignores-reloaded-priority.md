# A stream with a fallback ignores a reloaded priority

**Found** by an independent tester (a model), on real daemons. A reload does not change the `priority` of a running stream that has a fallback.

**Cause.** The sender keeps the old flow, whose key has the old priority.

**State.** Open. No fix has been tried.

**Test.** `tests/cases/client-fallback-ignores-reloaded-priority.py`, expected to fail.
