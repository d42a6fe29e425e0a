# A misspelled outbox directory read as an unapplied configuration

**Found** by an independent tester (a model). `kestrel_daemon_problems` became 1, which fires the rule `KestrelSettingsNotApplied`.

**Cause.** The metric counted the file service's problems too.

**Fix.** It counts those whose topic is `daemon`.

**Test.** `MetricFormatTest.ProblemOfTheFileServiceIsNoDaemonProblem`.
