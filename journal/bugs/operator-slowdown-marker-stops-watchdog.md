# A stalled disk stopped revocations and the watchdog

**Found by** an independent tester (a model). A revoked pilot still delivered 100 of 100 commands after 10 s.

**Cause.** The main loop created the file `autopilot-slowed`.

**Fix.** A `StateFile` writes it, and a thread reads a reload's configuration ([state-files.md](../state-files.md)).

**Test.** `SlowdownMarkerTest.AStalledDiskDoesNotBlockTheCaller`.
