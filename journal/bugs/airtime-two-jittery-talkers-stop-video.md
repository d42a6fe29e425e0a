# Two talkers with jitter stopped video beside a routed command

**Found by** an independent tester (a model), after [the fix for one talker](network-one-jittery-talker-stops-uploads.md). On an idle mesh, video got 1 to 14%. One talker with 100 ms of jitter did the same without commands.

**Cause.** The waits of several senders never counted as jitter beside routed commands, because a full mesh looks the same. Jitter was also limited to 30 ms.

**Fix.** Neighbors that rarely send have no queue, so their broadcasts show whether the medium is busy. If it is calm, any waits that outlast the yield for 5 s are jitter. The case gets 100% of its video, and 92.5% with 100 ms on a loaded host.

**Left.** A talker that stalls for 40 ms every 1.5 s still slows TCP, from 2,215 to 174 kB/s as the tester measured it. The rate recovers between the stalls, so the yield never looks futile. Jitter that rises on all links looks busy, and
beside routed commands then holds video down. Neither was attempted.

**Test.** `MediumLoadLimitTest.OnACalmMediumNoJitterIsALastingQueue`.
