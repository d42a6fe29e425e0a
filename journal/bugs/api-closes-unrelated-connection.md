# A client that left early closed another client's connection

**Found by.** An independent tester (a model).

**How it showed.** With 32 clients that post and leave, 0.4% of other clients' posts ended with no response.

**Cause.** Asio reuses the state of a closed socket. A hangup that was still queued for it completed the wait for an error on a
newly accepted one.

**Fix.** The connection confirms the hangup with `poll`, and otherwise waits again.

**Attempts and cost.** Two stress tests passed without the fix. The test now blocks the server to force the order of the three
events.

**Test.** `RequestGuardTest.DepartingClientsCloseNoOtherConnection`; the case `store-api-closes-unrelated-connection`.
