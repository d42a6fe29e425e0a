# `kestrel wait` overran its timeout by 3 s for each unmet name

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** With five such names, `--timeout 2` took 15 s.

**Cause.** Each ping waited for its look-up, one after another.

**Fix.** The command does not wait for those answers.

**Tests.** `DaemonCommandTest.WaitDoesNotAwaitTheLookupsOfUnmetNames`. Cases: `client-wait-exceeds-timeout-for-unmet-peers`.
