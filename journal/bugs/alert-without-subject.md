# An alert without a peer or a link began with ": "

**Found by.** An independent tester (a model), as a lead.

**How it showed.** `kestrel status`, `kestrel doctor` and the dashboard printed ": the last reload was refused".

**Cause.** Both formatters wrote the separator after an empty list of names.

**Fix.** They omit it.

**Test.** `DescribeAlertTest`. No test covers the dashboard's formatter.
