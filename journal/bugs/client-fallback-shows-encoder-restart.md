# An encoder's restart reached a fallback viewer

**Found** by an independent tester (a model): the SSRC changed and the sequence stepped back by 20,000, and ffmpeg froze.

**Cause.** The splicer passed a new encoder on until the first switch. Its state also ended with the flow, after 20 s of silence or with the connection.

**Fix.** A restart counts as a switch, and the node keeps the state. A restart of the encoder together with its daemon still shows. See [the design](../video-fallback.md#restarts).

**Test.** `VideoFallbackTest.HidesARestartOfTheEncoderBeforeTheFirstSwitch`, and the other tests of a restart or a reboot there.
