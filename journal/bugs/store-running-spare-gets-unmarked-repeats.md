# A spare that had run before, or a vehicle after its spare, got unmarked repeats

**Found by** two independent testers (models). Messages that one node's reader had acknowledged out of range were read again at the other, without
`Kestrel-Possible-Repeat`.

**Cause.** Only the receiver's own wipe set the mark, and these receivers had had none.

**Fix.** Each outbox saves the id of the store that got its messages, and another id marks what was sent ([The receiver of stored
data](../stored-data-receiver.md)). The first case now signs its spare with `--spare`, because without it the steps equal a renumbering.

**Tests.** `BulkSuccessionTest.RunningSpareGetsMarkedRepeats` and `VehicleThatReturnsAfterItsSpareGetsMarkedRepeats`; the cases
`store-running-spare-gets-unmarked-repeats` and `member-returned-original-repeats-unmarked`.
