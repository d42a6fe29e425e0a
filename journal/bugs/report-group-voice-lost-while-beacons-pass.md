# Group voice is lost while beacons pass

**Found** by an independent tester (a model), on real daemons. If long broadcasts are lost more often than beacons, a listener misses a fifth of the group voice, or all of it, with no alert.

**Cause.** From reading: copies are planned from the loss of the beacons that the sender hears.

**State.** Open. No fix has been tried.

**Test.** `tests/cases/report-group-voice-lost-while-beacons-pass.py`, expected to fail.
