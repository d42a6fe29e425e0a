# A rotation of the event log could void the record of a clean stop

**Found by** a review of [the stop record's other writers](endpoint-write-voids-clean-stop.md) (by a model). It was not seen on a running daemon. If
the event of the stop had filled the log, the inbox would have stayed closed after the next boot until its peer answered.

**Cause.** The rotation changes the state directory, whose change time is in the record, and its thread outlives the store.

**Fix.** The daemon stops the rotation before its last events. The next run rotates the file.

**Tests.** `EventLogTest.FileIsNotReplacedOnceTheRotationHasStopped`.
