# The store stayed closed after its disk recovered

**Found by.** An independent tester (a model).

**How it showed.** Requests got 503 for 111 s after 35 s of errors.

**Cause.** The wait doubled at every attempt, and traffic held off the idle timeout.

**Fix.** A probe of the files each second reopens it. The wait is at most as long as the failure has lasted.

**Attempts and cost.** Three small syncs a second while it is read-only.

**Test.** `BulkSpaceTest.StoreReopensOnceItsDiskRecoversAlthoughItsSessionIsBusy`; the case of this name.

**After intermittent read errors.** A record check (a model) got 503 for 2.5 s after 3 s in which 2% of the reads failed. The probe read three bytes and passed, while each attempt read the whole log and failed,
so the wait doubled. The probe now reads the log too. Once a probe has failed, the next one that passes after a read error starts an attempt. A bad sector that no probe meets keeps the longer wait,
so that it cannot end the read-only sessions each second. `BulkReadErrorTest` shows it.
