# A daemon's restart shows an earlier restart of the encoder (HANG103, open)

After a camera's main encoder had restarted behind its [fallback](../video-fallback.md), a restart of either daemon made the viewer's sequence numbers step back, and ffmpeg froze. An independent tester (a model) found it.

**Cause.** The offsets that hide the encoder's restart belong to the connection. A new connection sends the encoder's own numbers.

**Remedy, not built.** Keep each stream's output header outside the connection, and in a file for the sender's own restart.

**Test.** The case `video-fallback-numbers-jump-at-restart`.
