# A read error while a peer joined aborted the daemon (HANG107)

**Found by** an independent tester (a model), in audits that overlapped read errors with guests' joins.

**Cause.** Adding a peer reads its streams from the store. That was the only call into the store outside a handler of `StoreError`. It mattered little
while peers changed only at a reload, but a certified peer now joins at any time.

**Fix.** The error closes the store, which opens again with the new peers, as after any other I/O error.

**Test.** `BulkIoErrorSettingsTest.AddingAPeerSurvivesReadErrors`.
