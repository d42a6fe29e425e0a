# A short dip of the rate stopped a lone video stream for seconds (HANG56)

**Found by** an independent tester (a model). After a dip of 0.15 s, a stream of 0.9 Mbit/s on an idle 20 Mbit/s route stopped for 6 to 11 s. Version 0.1 paused for 3 s.

**Cause.** The dip's queue passed for other senders. The stream then waited as if each of the 22 streams that the link could hold were competing, and the wait shortened only after 3 s of calm.

**Fix.** The wait ends once the calm has lasted longer than all recent contention. The longest freeze fell from 5.5 to 1.6 s (means of 12 seeds).

The same change was undone twice, because one seed of `relay-serial-only`, and later one of `fleet-no-lte`, fell under its floor. Any change of the engine redraws those runs, and a comparison over many seeds shows no such effect.

**Left.** A relay's drops during the dip can pass for a policer, and the stream then waits up to 11 s. That was seen in one of 8 simulated runs.

**Tests.** The scenario `video-rate-dips`, and the case `overload-short-dip-stops-video`.
