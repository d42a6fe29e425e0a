# A rise of the jitter lowered the bandwidth estimate until commands lost their repeats

**Found by** an independent tester (a model), as a part of [MISS35](miss35-miss36-small-delay-rise.md).

**Cause.** A delay above the known jitter passes for a backlog, which bounds the bandwidth by the send rate. Repeats use half of the estimate, so each fall halved the send rate, and the next false backlog lowered the estimate to that: from 400 to 80 kbit/s in 1.5 s. Small frames cannot raise it again.

**Fix.** On a path with only small urgent frames, the estimate falls below the highest rate that the path has carried only if the delay grows by 20 ms beyond the jitter in 150 ms, or exceeds it by 40 ms. Over 20 simulated seeds, commands went from 72% to 92%. The receiver discards the others, because its reference does not follow the rise.

**Failed attempt.** Ignoring every weaker backlog. On a link just below the rate of the repeats the queue then reached 40 ms again and again, and commands fell from 99.2% to 96.4%.

**Test.** `SparseBandwidthTest`.
