# Commands were late when a paused sender resumed after a fast link had returned (WRONG90)

**Found by** an independent tester (a model): 5 to 12 commands of up to 181 ms on a 40 ms mesh that had returned 2 s earlier.

**Cause.** A path that returns leaves the slower path's deadline in force for a grace period, which starts at its first frame.
A paused sender sends that frame only when it resumes.

**Fix.** For 820 ms after a pause, in which it extends no deadline itself, the sender sends its live paths with a new flag. That ends the grace period at the receiver.

**Wrong guess.** The first test passed without the fix, because the engine tests' checker counts such a link only from the end of the pause.

At first every connection sent the flag. Those bytes changed the course of `allocator-faults`, whose seed 3 then missed a bound, although 12 seeds
did not differ on average. The flag does nothing on a lone path, so it is left out there. That seed's weakness remains: half of the video stays shed for 5 s after the post restarts.

**Cost.** Four bytes in those frames. Packets that are still on the slow link are then discarded.

**Test.** `PausedSenderTest`, and the case `deadline-late-after-pause-across-link-return`.
