# Multicast voice was shed after the loss of one direction rose

**Found by** a reviewer (a model). After the vehicles' transmissions on a mesh of 1 Mbit/s began to lose 30%, a talker lost up to a fifth of its voice.

**Cause.** The group pacer, which was suspected, yielded to a real queue. The post's paths lost nothing, so three missing acknowledgements failed one, and that happened about once a second. The post then searched for
relays, and routes on the same mesh took 300 kbit/s.

**Fix.** `Liveness` measures the share of its trials that get no answer of their own, and uses it where it exceeds the estimate from the forward loss. In the simulator the worst pair went from 0.979 to 0.995 as the mean of
16 seeds, and from 0.91 to 0.98 in the worst. On 30 seeds of a later version, all pairs together went from 0.976 to 0.997, and from 0.76 to 0.96 in the worst.

**Cost.** A path whose acknowledgements lose 30% needs six missing ones to fail, where it needed three. The families `failover`, `link-pair`, `lone-link` and `mesh-fleet` showed no difference on 24 seeds.
Neither did the relay scenarios on 30, nor the `air-` ones other than `air-fairness`. There, the worst pair's commands went from 0.9992 to 0.9989 on 10 seeds, which are too few to show a change.
With this change alone, seed 2 of `allocator-faults` and of `fleet-no-lte` missed a bound for video. The first misses it in 4 of 30 seeds, and in 3 without the change. The second has 0.434 as the mean of 8 seeds, and 0.438
without. Both seeds passed once later changes had altered their draws; the cause of those misses was not fixed.

**Test.** `AnswerLossTest`.
