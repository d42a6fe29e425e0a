# RTP and MPEG-TS on other ports were `default` (WRONG120)

**Found by** an independent tester (a model) who followed the recipe, which says that any port will do. RTP to port 5610 or 8000 and MPEG-TS to 1235 got no deadline, parity or shedding.

**Cause.** Content had been limited to the media ports after [sensor data was taken for MPEG-TS](sensor-data-taken-for-mpegts.md). Tests of single bytes give odds that hold only for random data.

**Fix.** On other ports `MediaVerifier` demands a structure that regular data does not have either.

| Content | Proof | What it excludes |
| --- | --- | --- |
| MPEG-TS | A program association table with a valid CRC-32, at the offset that the previous datagram predicts | Floating-point numbers; TFTP and SRT, whose headers shift the stream |
| RTP video | Consecutive packets of one timestamp, of which only the last has the marker, and then a new timestamp | Records with a counter and a coarse time; Opus |
| RTP audio | An audio payload type, and three timestamp steps that equal the payload size or one frame size | Records with other steps |

The packets before the proof are `default`, and later ones wait until those are acknowledged, so the flow keeps its order.

Real daemons on a veth pair, with 2 s of each stream. Every RTP stream arrived in order, without a gap.

| Sender | Packets in `default`, RTCP included | In a real-time class |
| --- | --- | --- |
| GStreamer: H.264, VP8, JPEG in RTP | 22, 9, 18 | 443, 118, 1,062 |
| ffmpeg: H.264, H.265, MPEG-TS in RTP | 19, 24, 2 | 358, 332, 222 |
| ffmpeg: MPEG-TS in datagrams of 1,472 and 1,316 bytes | 0, 0 | 411, 252 |
| PCMU, PCMA, Opus with payload type 111 | 4, 3, 5 | 91, 87, 97 |
| Opus with payload type 97, raw H.264, raw 32-bit floats | All | 0 |

**Rejected.** Deciding by a first packet with a parameter set would keep the first keyframe in `video`. But one datagram is a guess, and [that was a bug before](opaque-datagrams-taken-for-rtp.md).
A test of the 90 kHz clock would also find video whose every frame fits one packet, but takes KLV and other metadata with it, and misses a file that is sent faster than real time.

**Cost.** Over a satellite alone, the wait for the first keyframe's acknowledgement can expire the frames behind it, until the next keyframe. That was not measured.

**Tests.** `MediaVerifierTest`, and `DefaultVideoTest` with ffmpeg and an RTSP camera. `MovesEncryptedRtpVideoToTheVideoClassBetweenFrames` and two cases of `DefaultVideoTest` had demanded `default` on other ports.
