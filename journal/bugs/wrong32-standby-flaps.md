# Traffic moved between two healthy posts

**Found by** an independent tester (a model). At 30% loss commands changed posts 10 times in 90 s. One `default` flow changed 39 times in 20 s
between a radio and a satellite. A restart of the sender gave the prefix to the standby in a third of the runs.

**Cause.** Each packet moved the whole prefix to whichever post was better for its own class at that instant.

**Fix.** `engine/node/standby_selector.cpp` keeps a post for each class. A class moves only if the other post has been better for a failover delay, and
not in the first 1.5 s of a connection. Idle classes follow a move, so that they do not start later with the post that the others left.

A delay of 500 ms for commands made the gap in `standby-post` 640 ms, above that scenario's bound of 500. Commands are still sent on a
failed path, so 300 ms already holds about 20 trials.

A reviewer (a model) found a gap of 1.1 s when a post failed within those 1.5 s, so a failure now ends them.

**Cost.** A real failure loses 300 ms more of commands and voice, 600 ms of video, and 3 s of positions.

**Tests.** `StandbyTest`, `UnequalStandbyTest`.
