# A restart of the viewer's daemon moved the small stream to its own port

**Found** by an independent tester (a model): the main port got 0 of 520 packets while the main stream was paused.

**Cause.** The new connection had no main flow to splice the small stream into.

**Fix.** The node remembers the main stream, and creates its flow again. See [the design](../video-fallback.md#restarts).

**Test.** `VideoFallbackTest.TheSmallStreamKeepsTheMainPortWhenTheViewerRestarts`.
