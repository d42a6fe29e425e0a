# Several uploads on one jittery medium delay commands

**Open. Found** in a simulation, while testing [LOSS20](loss20-jitter-rise.md). With eight uploads on an 8 Mbit/s mesh with 15 ms of jitter, about 75% of the commands arrive in time. Version 0.1 delivers 90%. With 1 ms of jitter it is 99.9%.

**Cause, in part.** A queue shorter than the jitter is invisible, so the senders notice an overload late and together. The queue reaches 40 to 70 ms, and the commands have 20 ms to spare.

**Failed attempt.** The guess was that each sender believes itself alone and takes the fast growth of a recovery. Forbidding that after a reduction for other senders' queue changed 71% to 67%.

**Test.** The case `shared-jitter-delays-commands`.
