# RTSP over TCP stalled on a lossy satellite

**Found by.** An independent tester (a model). Version 0.1.0 did not have it.

**How it showed.** At 30% loss, 2% and 28% of a 300 kbit/s stream arrived. On another port 94% did.

**Cause.** A built-in rule moved RTSP and SRT to the video class, whose packets live 800 ms. A resend over the satellite needs 900
ms.

**Fix.** The rule is removed: no promise needs it. TCP and SRT are `default` unless a video port or a configured rule says
otherwise.

**Test.** `MediaDetectorTest.LeavesProtocolsThatResendInTheDefaultClass`; the case `overload-rtsp-tcp-stalls-on-satellite`.
