# A repeated key dropped another body

**Found by.** A review of the manual (a model).

**How it showed.** The post got 200, and its body was discarded.

**Cause.** Only the key was stored.

**Fix.** The key's row has a hash of the body, and a different one gets 422.

**Attempts and cost.** One CRC-64 for each keyed post.

**Test.** `BulkRecoveryTest.RefusesARepeatedKeyWithAnotherBody`.
