# A post after a purge was dropped

**Found by.** An independent tester (a model).

**How it showed.** The same key got 200, and nothing arrived.

**Cause.** The key outlived its purged message.

**Fix.** The message is stored again under its id. Purged ranges replace a single watermark, so earlier acknowledged messages
keep their state.

**Attempts and cost.** Only an epoch's newest 64 purged runs were kept, which was [LOSS30](loss30-many-purges.md).

**Test.** `BulkStreamRecordTest.RepeatedKeyStoresAPurgedMessageAgainAndArrivesOnce`; the case of this name.
