# The small stream moves to its own port

**Found** by an independent tester (a model), on real daemons. If the viewer's daemon restarts while the main stream is paused, the small stream arrives on its own port.

**Cause.** The new connection has no main flow to attach it to.

**State.** Open. No fix has been tried.

**Test.** `tests/cases/client-fallback-moves-to-own-port-after-restart.py`, expected to fail.
