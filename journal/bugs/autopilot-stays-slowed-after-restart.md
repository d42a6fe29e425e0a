# An autopilot that was slowed stays so after a restart of the daemon

**Open.** Found by an independent tester (a model), with a model of ArduPilot's rule.

**Cause.** The count of `RADIO_STATUS` reports that the autopilot is owed is in memory.

**Not attempted.** A new daemon would have to send 100 reports to every autopilot, also to the many that it never slowed, and they would cancel the reports of a real radio in between.
Storing the count needs state for each flow outside the engine.
