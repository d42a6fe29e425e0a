# A stream that moved to another port was reported as stopped

**Found by** an independent tester (a model). After each reconnection of an RTSP viewer, the status said for 10 minutes that video had stopped, while the picture flowed.

**Cause.** Both ends know a stream by its destination, and a new session has a new port. The receiver's part came with its [verdict for each stream](../status-evidence.md).

**Fix.** A new stream replaces one silent stream of the same source address. If a host's camera dies and the host then starts another, the first counts as replaced.

**Tests.** `IncomingVideoTest.StreamThatMovesToAnotherPortHasNotStopped`, `MonitoringTest.OutgoingStreamThatMovesToAnotherPortHasNotStopped`.
