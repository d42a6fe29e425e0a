# Classification

## Signed MAVLink

This design failed with real telemetry, and [flow-classes.md](flow-classes.md) replaced it.

A receiver discards a signed frame older than the last one it accepted, so splitting a flow across classes of different
delay turns the slower class into loss. Yet control and log downloads share a port. The options were compared by
reasoning, not measured:

| Option | Consequence |
| --- | --- |
| Classify by message id, as when unsigned | 50 Hz control keeps overtaking parameters and telemetry, which are then rejected |
| All signed traffic is `command` | A log download fills the command class, and policing drops heartbeats with it |
| All signed traffic is `default` | Control has no deadline and no redundancy |
| `default` until the first control message | A vehicle sends little control, so its heartbeats would rarely be protected |
| **`command`, but `default` during a transfer with no control** | One class at a time, and frames can be overtaken only at a change |

The last option works because a log download and the control uplink are opposite directions, and so separate flows. Both
conditions are held for 2 s, which is less than the four missed heartbeats that mean a lost link. A file upload during
manual control stays in `command`, where the flow's policer limits it.

## H.264, H.265 or neither

RTP does not name the codec, and a stream can be joined with no parameter set in sight. Each payload is therefore tested
against both codecs and moves a bounded score for each:

| Payload | Score |
| --- | --- |
| Valid fragmentation unit, aggregation packet that fills the payload exactly, H.264 SPS with a known profile, H.265 parameter set | +4 |
| Other valid H.264 slice or H.265 unit | +1 |
| Other valid H.264 unit | 0 |
| Invalid or reserved header | -4 |

A codec is detected at 4, so the first fragment suffices. Scores stay between -12 and 16: random payloads sink to the
floor, and a real change of codec is followed within four fragments. In 100,000 random payloads none was detected. An
H.264 PPS scores nothing because common first bytes of Opus packets (0x28, 0x48, 0x68) are valid PPS headers.

## Check against ffmpeg

Streams of 120 frames were sent over loopback and parsed. The reference is ffprobe: its keyframe flags, and the frames
that it omits with `-skip_frame noref`.

| Stream | Frame starts | Frame ends | Keyframes | Non-reference, found / true |
| --- | --- | --- | --- | --- |
| H.264 RTP, B-frames | 120 | 120 | Exact | 39 / 39 |
| H.264 RTP, intra refresh, 4 slices | 120 | 120 | Exact | 0 / 0 |
| H.265 RTP, B-frames | 120 | 120 | Exact | 40 / 40 |
| H.264 MPEG-TS with audio | 120 | 118 | Exact | 39 / 39 |
| H.265 MPEG-TS with audio | 120 | 120 | Exact | 40 / 40 |
| H.264 MPEG-TS, constant rate | 120 | 119 | Exact | 39 / 39 |
| H.264 MPEG-TS, full datagrams | 120 | 44 | Exact | 31 / 39 |
| H.264 MPEG-TS in RTP | 120 | 36 | Exact | 26 / 39 |
| MPEG-2 MPEG-TS | 120 | 120 | Exact | 0 / 79 |

In full datagrams, one frame's end usually shares a datagram with the next frame's start. That datagram counts as a
reference if either frame is one, so the shortfall errs toward keeping packets. Opus in RTP was opaque in every packet.

One assumption was wrong: that no other codec passes the two-byte H.265 header test. MPEG-2 video in RTP starts with a
zero byte and a small temporal reference, and 43 of 533 packets were reported as H.265, with three frames marked
droppable. Static payload types are now never read as H.264 or H.265.

## Cost

For a 1240-byte RTP packet, in ns, on one core of a shared AMD EPYC (family 26), as the range of five runs:

| Parse IP | Hash the flow | Classify | Parse media | Extract the template | Rebuild the packet |
| --- | --- | --- | --- | --- | --- |
| 19-21 | 8-14 | 9-19 | 32-42 | 60-96 | 76-116 |

Flows are hashed with the standard library's unseeded byte hash. Abseil's hash is seeded per process, which would make
the iteration order of flow tables, and so a seeded simulation, differ between runs.
