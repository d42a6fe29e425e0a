# Commands were reordered at a start or a reload

**Found by** `audit.small_fleet`, twice: three commands of one flow arrived out of order just after their sender
started.

**Cause.** Commands are read from a packet socket, which bypasses the TUN queue. When its filter changed, commands that
the new filter selected overtook those of the same flow that were still in the queue. The first filter of a start is
such a change, and so is a reload that adds a command rule or a MAVLink flow that is learned from its heartbeat.

**Failed attempt.** An earlier change set the filter only after a pass had read the queue. A packet that entered between
that read and the change was still overtaken, and so was any behind more than one batch.

**Fix.** A packet from the socket waits until the queue reaches its copy. It bypasses only a queue of more than one
batch, and not before the queue has passed the last change of the filter.

**Cost.** During a flood, commands wait for up to 4,096 reads after a change.
`ReadsEachCommandOnceAndFirstWhileAFloodOverflowsTheQueue` flooded the queue within the change, and now completes the
change first.

**Tests.** `FilterChangeTest` and `TunQueueTest.CommandsThatTheFullQueueDropsDuringAChangeAreReadInOrder` fail without
the fix. The audit passed eight runs of eight on four shared CPUs. Its failures were too rare for that to prove the
cause.
