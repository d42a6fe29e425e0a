# A short dip of the rate stopped a lone video stream for seconds

**Found by** an independent tester (a model). After a dip of 0.15 s, a stream of 0.9 Mbit/s on an idle 20 Mbit/s route stopped for 6 to 11 s. Version 0.1 paused for 3 s.

**Cause.** The dip's queue passed for other senders. The stream then waited as if each of the 22 streams that the link could hold were competing, and the wait shortened only after 3 s of calm.

**Attempt.** The wait ends once the calm has lasted longer than all recent contention. The longest freeze fell from 5.0 to 1.5 s on a direct link, and from 9.5 to 3.2 s through a relay (means of 8 seeds). Real daemons still paused for up to 5.3 s. It was left out: together with two other changes to estimates, it took the scenario `relay-serial-only` below its floor of decodable video on one seed, and the cause was not found.

It cost half a point of video in `congestion-policer`. In one of those relayed runs the relay's drops passed for a policer, and the stream waited 11 s.

**Second attempt.** Over 16 seeds, the same change shortened the longest freeze from 5.3 to 1.5 s, `relay-serial-only` missed its bound less often with it than without, and the case passed on real daemons. It changes every video fleet's simulation, and seed 2 of `fleet-no-lte` fell just under its floor.

**Third attempt (HANG56).** The longest freeze fell from 5.5 to 1.6 s over 12 seeds, and `congestion-policer`, `air-policer` and `relay-serial-only` were no worse. In one build with two other changes,
`allocator-faults` lost 1.1 points of video over 16 seeds, and three seeded simulations failed. They failed without this change too, but it was not measured alone on the fleets, so it was left out again.

**Fix.** The same rule, which replaces the faster countdown after 3 s of calm. Calm now means under 0.4 of the stream's tolerance instead of 0.15, because the estimate of the contention decays slowly between
the pings of a stopped stream. In `video-short-dips` the longest freeze fell from 4.3 to 1.1 s, and frames rose from 75 to 94% (10 seeds). `load-sweep` did not change (3 seeds).

**Test.** That scenario, and the case `overload-short-dip-stops-video`.

**Real daemons.** That case passed twice on a saturated host, with longest gaps of 2.2 to 4.3 s. That is better than 6 to 11 s, and still later than the next keyframe.

**Still open.** The case `video-pauses-after-short-dip` runs the same crews with a limit of 1.5 s, since the simulation resumes in 1.1 s. Real daemons pause for 2.3 to 2.7 s
(two runs), and for 0.01 s without the dips. Beside other daemons on the same three CPUs, one crew paused for 6.2 s, which also fails the first case. The difference was not traced.
