# The dashboard's alert had no event and no duration

**Found** by an independent tester (a model). With the dashboard's port in use, the status had an alert that the event log never got.

**Cause.** The status route added the problem to its own snapshot, which the history of alerts does not see.

**Fix.** The server gives the problem to the daemon's status, from which both are built.

**Test.** `DashboardTest.PortInUseIsAnAlertUntilItIsFree`.
