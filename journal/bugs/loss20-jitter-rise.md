# A rise of the jitter stopped bulk

**Found by** an independent tester (a model). When LTE went from 25-27 ms to 35-55 ms, bulk fell to 1 to 15% of the link, and confirmed messages expired.

**Cause.** The jitter is measured when a path starts. Anything above it counts as a queue, and elastic traffic yields to a queue of 2 ms. In a simulated grid of 108 changes (1 and 10 Mbit/s, a new jitter of 2 to 50 ms, a delay of 0 to 35 ms more), 37 left bulk under 10% of the link.

**Fix.** `DelayEnvelope`. A sender whose elastic traffic has been starved for 3 s sends 32 pairs of pings. A queue delays both pings of a pair alike, and jitter does not. If the gaps within pairs exceed the known jitter, rate control takes the range of the pings' delays for the path's own, for 60 s.

**Failed attempts.**

- Taking any delay for jitter that is uniform and uncorrelated while the sender is light. It fixed the lone link, but the queue of eight uploads on one mesh looks the same. Each sender then raised the others' range, and commands fell from 99.96% to 71%. `mesh-many-uploads` guards against that.
- Giving the pings' samples to rate control. More samples meant more reductions for the weakest senders, and the fairness of `air-fairness` fell from 0.88 to 0.81.

**Cost.** A starved sender on a busy medium sends 24 small frames each minute, which cost `air-fairness` 0.7% of its bulk. A shared medium whose jitter rises now behaves like one that had that jitter from the start: with 15 ms on 8 Mbit/s and eight uploads, a third of the commands are late (see [shared-jitter-delays-commands.md](shared-jitter-delays-commands.md)), where before the uploads stopped.

**Test.** The scenario `link-jitter-rise`: 10.6 Mbit/s against 1.8.
