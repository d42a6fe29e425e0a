# A reboot of the whole drone reaches a fallback viewer (open)

**Found** by a developer (a model), as what remains of [hiding an encoder's restart](client-fallback-shows-encoder-restart.md). An open player sees a new SSRC, as it would without Kestrel, and may freeze.

**Cause.** The daemon stores offsets from one encoder's numbers, and a new encoder has others.

**Not fixed.** It would have to store the output's position every few seconds. [The design](../video-fallback.md#restarts) weighs that; it was not tried.

**Test.** The case `video-fallback-shows-drone-reboot`, which is expected to fail.
