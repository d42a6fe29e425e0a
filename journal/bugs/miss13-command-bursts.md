# Bursts of commands were repeated only in part

**Found by** two independent testers (models). On an idle mesh at 30% loss, bursts of 100 small or 25 large commands missed 16 to 29%. Also, the first large upload after a start cost up to 3.8% of the commands; the queue model had already fixed that (`congestion-bulk`).

**Cause.** Only the newest 64 packets were repeated, and a repeat was one frame of the oldest of them.

**Fix.** A repeat of commands covers the largest burst that the policer admits. It takes further frames, up to half of the path's rate, and the next repeat goes on where it ended.

**Left.** The first burst on a path meets the initial guess of its rate, 400 kbit/s, and still loses about 40%. With real daemons on a loaded host, the tester's case then misses 0.35 to 7% in all, and its limit is 1%. Bursts of eight commands of 1,000 bytes miss 1.7% in virtual time, against 29% before.

At 30% loss each command needs 6 copies for 99.9%. For 25 commands of 250 bytes that is 38 kB within 35 ms, or 9 Mbit/s, and the first report comes too late to help. Assuming such a rate would queue 760 ms on an unmeasured link of 400 kbit/s, so a fix has to measure the path before the burst.

**Failed attempt.** Letting the repeats take nearly the whole rate changed nothing, because the rate is unknown at the first burst.

**Test.** `ClassIsolationTest.BurstsOfCommandsAreRepeatedWhole`.
