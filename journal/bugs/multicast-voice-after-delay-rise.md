# Multicast voice was dropped after a link's delay rose

**Found by** an independent tester (a model). After an idle link went from 12 to 35 ms with more jitter, 224 to 1,114 of 1,251 packets arrived.

**Cause.** The path reports the rise as a queue until it adopts a new base. The broadcast rate fell to its minimum and stayed there.

**Fix.** A delay that remains for 0.8 s near the minimum rate is subtracted from later samples, and the rate is then limited to two channels.

The first version did that on any medium. Eight talkers on 1 Mbit/s broadcasts then took each other's queue for a delay, and commands on time fell from
100% to 83 and 88% (simulator, two seeds). It now applies only while other nodes' broadcasts are below 120 kbit/s.

That left voice at the minimum rate on a busier medium, and for directed frames.

**Second fix.** The [group pacer](hang49-multicast-overloads-slow-mesh.md) replaced that controller. It ignores a delay under 55 ms until a queue has shown, and accepts a longer
one that outlasts its decreases, on any medium. After a rise from 15 + 3 to 35 + 24 ms, four talkers went from 0.895 of packets to 1.000, and directed frames from 0.437 to 0.999
(simulator, 12 seeds). A rise of over 55 ms still costs about a second of speech, because only a decrease tells it from a queue.

**Tests.** `GroupDeliveryTest.VoiceContinuesAfterTheLinksDelayRises` and `GroupOverloadTest.SeveralTalkersContinueAfterTheDelayRises`.
