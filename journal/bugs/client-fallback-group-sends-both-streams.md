# A fallback rule for a group sends both streams

**Found** by an independent tester (a model), on real daemons. With `fallback_ports` and a group destination, both streams are sent, and the status gives no reason.

**Cause.** The classifier does not pair the streams of a group.

**State.** Open. No fix has been tried.

**Test.** `tests/cases/client-fallback-group-sends-both-streams.py`, expected to fail.
