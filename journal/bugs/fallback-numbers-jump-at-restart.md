# A daemon's restart shows an earlier restart of the encoder (HANG103)

After a camera's main encoder had restarted behind its [fallback](../video-fallback.md), a restart of either daemon made the viewer's sequence numbers step back, and ffmpeg froze. An independent tester (a model) found it.

**Cause.** The offsets that hide the encoder's restart belonged to the connection. A new connection sent the encoder's own numbers.

**Fix.** The splicer derives an *anchor*: the offsets from the main encoder's headers to the output's. The daemon keeps it by viewer, in memory and in the file `video-anchors`, and a new flow starts from it.

| Option, compared by reasoning | Result |
| --- | --- |
| Skip forward at keyframes until the output has the encoder's numbers again | It needs no state, but takes up to 17 keyframes, each of which looks like a loss. The SSRC and the clock would still jump. |
| Save the newest output header | It changes with each packet, so a crash leaves a number that is too low. |
| Save offsets that the output may lag and never lead | Chosen. The file is written once for each restart of the encoder, and a new flow only steps forward. |

The anchor also follows an encoder that restarts while its stream is shed. It is not applied to another SSRC, so an encoder that restarts while the sender has no flow still shows its restart, as it would without a fallback.
A camera with a fixed SSRC keeps its offsets through a reboot, and its RTCP reports then no longer match the timestamps.

**Tests.** `VideoFallbackRestartTest`, `SpliceFileTest`, and the case `video-fallback-numbers-jump-at-restart`.
