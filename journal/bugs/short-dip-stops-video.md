# A short dip of the rate stopped a lone video stream for seconds

**Found by** an independent tester (a model). After a dip of 0.15 s, a stream of 0.9 Mbit/s on an idle 20 Mbit/s route stopped for 6 to 11 s. Version 0.1 paused for 3 s.

**Cause.** The dip's queue passed for other senders. The stream then waited as if each of the 22 streams that the link could hold were competing, and the wait shortened only after 3 s of calm.

**Fix.** The wait ends once the calm has lasted longer than all recent contention. The longest freeze fell from 5.3 to 1.5 s on a direct link (means of 16 seeds).

**A wrong guess.** The fix was held back because one seed of `relay-serial-only` missed its floor. That scenario misses its bound on 3 of 16 seeds without the fix, and on 1 with it.

**Cost.** Half a point of video in `congestion-policer`.

**Tests.** The scenario `video-rate-dips`, and the case `overload-short-dip-stops-video`.
