# The demo failed on the lab's own shutdown

**Found by** an independent tester (a model): 2 of 4 runs of `scripts/demo` failed with `bulk.api_error_count` above 0.

**Cause.** The lab's bulk readers still poll while it waits for the daemons to exit. A daemon stops its store before its API, and answers 503 in
between, as its manual says. The lab read the counter after the stop, and every other metric of the traffic before it.

**Fix.** Errors after the report has been built are not counted.

**Test.** The case `lab-counts-shutdown-503`, whose 800 readers hit an interval of a few milliseconds in nearly every run.
