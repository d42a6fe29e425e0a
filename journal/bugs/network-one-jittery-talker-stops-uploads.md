# One talker's jitter stopped every upload on an idle mesh

**Found by** an independent tester (a model), in the prototype of [the airtime changes](../airtime.md). With 20 ms of jitter or a step of 20 ms on one talker's links, all uploads ran at 2 kB/s, and 20 of 20 messages expired.

**Cause.** `MediumLoadLimit` took any delay above a neighbor's lowest for a queue, and had no floor for messages that would expire.

**Fix.** A delay that no frame undercuts for 2 to 4 s is the neighbor's base. Waits that outlast the yield by 1.5 s are its jitter. Messages whose rate has been too low for 10 s pass the limit at the rate that they need.

**Cost.** Uploads are slow until then. The case's 2 MB took 2 s with jitter, and 18 to 27 s after a step on a loaded host, against 1.1 s in 0.3.0. The time after a step was not traced.

**Tests.** `MediumLoadLimitTest`, `BacklogUrgencyTest` and the simulation `mesh-jittery-talker`, which carries 1.9 Mbit/s in place of 0.06.
