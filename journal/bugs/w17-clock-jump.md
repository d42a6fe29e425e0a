# A forward clock jump between boots expires messages

**Found by.** A review of the manual (a model).

**How it showed.** A message is `expired` seconds after its post.

**Cause.** Only the wall clock measures the time without power.

**Fix.** **Open.** A wrong clock cannot be told from a long stop.

**Attempts and cost.** Counting no downtime would deliver stale messages after every long stop, so it was not tried. The
messages are kept, and can be retried.

**Test.** The case `store-clock-jump-expires-early` still fails.
