# A camera that changed its codec kept its old payload type

**Found** by an independent tester (a model): after a restart as H.265 with payload type 98, a new ffmpeg with the camera's SDP decoded 0 of 25 frames.

**Cause.** The splicer hid every restart, and so rewrote the payload type to that of the old codec. That had always happened after a switch, and [hiding restarts before the first switch](client-fallback-shows-encoder-restart.md) made it common.

**Fix.** A change of the main stream's codec or payload type starts a new output, and removes the anchor.

**Test.** `VideoFallbackTest.AnEncoderThatRestartsWithAnotherPayloadTypeStartsANewStream`.
