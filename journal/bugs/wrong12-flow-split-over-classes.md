# One flow was split over classes and reordered

**Found by** an independent tester (a model): ffmpeg's default MPEG-TS and unaligned MAVLink arrived corrupt on lossless
links.

**Cause and fix.** Each packet was classified alone. Now [each flow has one class](../flow-classes.md). The tester's
case passes.

**Tests.** `MavlinkFlowTest.GivesAnUnalignedStreamOneClassAndFindsItsEvents`, `system.DefaultVideoTest` and
`system.AllLinksSessionTest`.
