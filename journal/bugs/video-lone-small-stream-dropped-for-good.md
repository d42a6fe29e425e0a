# A small stream that returned alone reached neither port

**Found** by an independent tester (a model): 0 packets arrived of a small stream that cannot be spliced, such as one to a group.

**Cause.** The [fix for a viewer's restart](client-fallback-moves-to-own-port-after-restart.md) let any small stream recreate the flow of a remembered main stream, which then dropped it.

**Fix.** It does so only if the viewer was watching the small stream.

**Test.** `VideoFallbackTest.ASmallStreamThatReturnsAloneAndWasNeverSplicedKeepsItsPort`.
