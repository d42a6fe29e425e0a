# The daemon exited on a read-only state directory

**Found by.** An independent tester (a model).

**How it showed.** No command passed, although commands need no disk.

**Cause.** The store's failure to open was fatal.

**Fix.** The store starts unavailable, raises an alert and keeps trying.

**Test.** `tests/bulk/service_test.cpp`; the case `command-read-only-disk`.
