# Keys were forgotten after a day

**Found by.** A review of the manual (a model).

**How it showed.** A later repeat made a second message.

**Cause.** Retention was by age.

**Fix.** A key stays until `max_bytes` / 4,096 newer ones exist. After a day it may be used with another body, as before.

**Attempts and cost.** Keys take disk space outside the quota, and a limit remains. Two tests asserted that the same body is new
after a day, and now use another body.

**Test.** `BulkTransferTest.KeepsIdempotencyKeysAcrossRestartsAndFreesThemForOtherBodiesAfterADay`.
