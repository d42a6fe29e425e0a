# Multicast voice was dropped after a link's delay rose

**Found by** an independent tester (a model). After an idle link went from 12 to 35 ms with more jitter, 224 to 1,114 of 1,251 packets arrived.

**Cause.** The path reports the rise as a queue until it adopts a new base. The broadcast rate fell to its minimum and stayed there.

**Fix.** A delay that remains for 0.8 s near the minimum rate is subtracted from later samples, and the rate is then limited to two channels.

The first version did that on any medium. Eight talkers on 1 Mbit/s broadcasts then took each other's queue for a delay, and commands on time fell from
100% to 83 and 88% (simulator, two seeds). It now applies only while other nodes' broadcasts are below 120 kbit/s.

**Still open.** On a busier medium, and for directed frames, voice stays at the minimum rate until the path adopts the new delay. The search for the minimum loses
about half a second of speech once.

**Test.** `GroupDeliveryTest.VoiceContinuesAfterTheLinksDelayRises`.
