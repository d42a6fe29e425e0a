# The store stayed closed after its disk recovered

**Found by.** An independent tester (a model).

**How it showed.** Requests got 503 for 111 s after 35 s of errors.

**Cause.** The wait doubled at every attempt, and traffic held off the idle timeout.

**Fix.** A probe of the files each second reopens it. The wait is at most as long as the failure has lasted.

**Attempts and cost.** Three small syncs a second while it is read-only.

**Test.** `BulkSpaceTest.StoreReopensOnceItsDiskRecoversAlthoughItsSessionIsBusy`; the case of this name.
