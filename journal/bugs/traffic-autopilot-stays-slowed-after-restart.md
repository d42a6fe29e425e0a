# An autopilot stayed slowed after a restart

**Found by** an independent tester (a model). Telemetry overloaded the radio, and `RADIO_STATUS` slowed the autopilot. After a restart of the daemon with
the mesh back, no report followed, so its streams kept an added interval of 140 to 200 ms.

**Cause.** The count of reports that restore the rates lived only in the flow's state. A restart of the MAVLink router, with a new source port, lost it too.

**Fix.** While any flow still needs such reports, the control thread keeps an empty file in the state directory. A new autopilot flow starts with the
full count, 100 reports, if that file was inherited or another flow's count is not yet 0.

**Rejected.** Starting every flow with the full count needs no file, but would send reports to every autopilot on a healthy link, and override a real radio's.

**Cost.** Up to 25 s of needless reports to an autopilot that was not the slowed one. The file is not synchronized, so a power loss within seconds of the slowdown can lose it.

**Test.** `AutopilotSlowdownTest` and `SlowdownMarkerTest`.
