# `system.FileFaultTest` failed with "no message expired in the outage"

**Found by** one CI run on a loaded machine.

**Cause.** The test cut the links and required that a file request expired, so it assumed that one was stored at the
cut. After a 429 the sender paused, and its stored requests drained. The sender's store was sampled every 50 ms in three
runs of 0.1.0. In each it was empty at times in the middle of the transfer, for up to 0.9 s, and there were 8 to 18
refusals before the outage. A cut in such a gap leaves nothing to expire. The failure itself did not recur in those
runs, so this is an inference from the gaps.

**Fix.** Files no longer pass through the store, so they get no 429 and nothing expires. The test waits for a progress
event with a `wait_reason`, which holds whatever is in flight at the cut.
