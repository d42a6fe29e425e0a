# One class for each flow

## Problem

The classifier judged each packet alone, and the engine keeps order only within a class. Real programs showed what that
costs, which the lab's generators could not:

- ffmpeg's default MPEG-TS has 1,472-byte datagrams, which are not whole transport packets. Some passed for MPEG-TS, some
  for RTP audio, and the rest for nothing. On lossless links, 14 of 450 frames arrived bit-identical
  (`tests/system/media.py --loss 0 --duration 15 --video-kbit 2000 --format default-ts`). Now all 450 do.
- A ground station adds `(seq - expected) mod 256` to its loss count, so one overtaken message counts as 256 lost.
- Signed MAVLink cannot be split at all, so all of it was `command`, and a log download moved the heartbeats to `default`.

## Which class for MAVLink

One flow mixes sticks, commands, state and transfers, and must stay in order. These were compared by reasoning:

| Option | Consequence |
| --- | --- |
| A class for each message, and a reorder buffer at the receiver | A command that passes a backlog forces the receiver to delay it, or to discard a backlog that has already used the radio. |
| A class for each message, with rewritten sequence numbers | Hides real loss, and is impossible for signed frames. |
| All `command`, with a policy and a priority for each packet | The most general. But every heartbeat's 80 ms deadline would flush the queue and end the wait for resends, and the engine would need mixed policies in one flow. |
| **By sender: a ground station's flow is `command`, and a vehicle's is `position`** | The two directions are separate flows already. A log is never duplicated, and the engine needs one more bit: a packet whose deadline is `max_deadline_ms`. |

That bit is needed in `command` too. A 263-byte FTP request takes 88 ms of a 24 kbit/s radio, so it could never arrive in 80 ms.
The bit was withdrawn with a deadline rule, and has returned with it.

The first version left a vehicle's heartbeats in `command` until telemetry began. A session on the satellite then showed
24.8% loss with nothing lost, which is one overtaken message, and that change of class was blamed. The class is now decided
from the sender's ids, at the first datagram. The blame was not proven: the test's own sender could reorder its first
datagrams, because Node.js resolved the host name for each in a thread pool. That was found and fixed later.

Two changes remain. A flow that later carries sticks or another system's commands moves to `command` once, because P1
matters more than one reordering. A flow that began with a router's copy of a ground station's heartbeat moves to `position`.

A second wrong guess: that a parser which has seen two frames in a row is synchronized. After lost bytes, a payload byte
passed for the header of a command within a few thousand losses, and changed the flow's class. After a loss, only a frame
with other frames on both sides counts.

Re-cutting an unaligned stream at frame boundaries would make shedding harmless to neighboring frames. It was not built,
because it changes the datagrams that the receiver gets.

## What to shed, in order

A throwaway model drained each queue at a constant rate for 60 s. `tests/traffic/flow_queue_test.cpp` has the same loads.

- **Log:** 109 kB/s of log data, 15 state keys at 4 Hz and a heartbeat, into 2.9 kB/s, or into 50 kB/s.
- **State:** 20 keys at 4 Hz, at twice the link's rate.
- **One key:** bursts of 7 messages with one key, at two thirds of the link's rate.
- **Tracks:** 30 tracks every 5 s, of which 11 fit in their deadline.
- **Parameters:** 1.85 kB/s of parameters beside 2.4 kB/s of state, into 2.9 kB/s.

| Queue | Log, 2.9 kB/s: heartbeats of 60, state sent | Log, 50 kB/s: state sent | State: longest gap of a key | One key: sent | Tracks: longest gap | Parameters: share of the link, of 64% |
| --- | --- | --- | --- | --- | --- | --- |
| FIFO with expiry | 1, 0% | 1% | 57 s | 100% | 60 s | 62% |
| A newer packet drops the older one | 1, 0% | 0% | 60 s | 14% | 60 s | 64% |
| A queued packet keeps out newer ones | 1, 0% | 1% | 0.5 s | 14% | 60 s | 63% |
| Shed state and transfers at the head, after 500 ms | 60, 23% | 25% | 1.0 s | 100% | 15 s | Not measured |
| The same, and state may take half of the packets | 60, 38% | 99% | 1.0 s | 100% | 15 s | 32% |
| **State after 500 ms, transfers after 750 ms, and the half only while transfers are shed** | 60, 37% | 99% | 1.0 s | 100% | 15 s | 63% |

Dropping the older packet was the plan. But a key whose period is shorter than the queue returns to the tail each time and
never leaves, and an idle link loses packets that merely arrived together. Shedding at the head has a price: under lasting
overload, state is 0.5 to 0.8 s old. Giving state half of the packets cost the log 12 points of the slow link (80% to 68%)
and 4 of the fast one.

The fifth row passed the first four loads and was wrong. In a real session on the SiK model, 150 parameters took 20 s,
because state pushed them out, and each gap costs a request and often a timeout. With the last row they took 5.7 s, and
signed ones 17 s instead of 34 (one run each, with one serial frame for each packet).

Tracks starve by expiry, not by replacement: the same ones are last in every burst. Their order does not matter, so the
track that was sent least recently goes first.

The half was later replaced by a fifth, and transfers are shed in runs; see [redundancy-cost.md](redundancy-cost.md).

## In the engine

Only packets that may be shed wait in a `FlowQueue`. Others go straight to the flow's sender unless something is queued
before them, so sticks and unparsed traffic behave as before in an outage. Each change, measured by itself:

| Change | Load | Before | After |
| --- | --- | --- | --- |
| Pacing is planned again when a burst exceeds the plan | A 45 kB first keyframe 2 ms after its SPS, on an idle 50 Mbit/s link | 129 of 254 packets | All |
| A lone keyframe is sent while a path idles | 3.8 Mbit/s of video on 2 Mbit/s, 20 GOPs | 1 keyframe | At least 16 |
| A video packet that has waited half of its deadline is dropped | SRT at 1.33 times the link's rate, 5,000 packets | 180 with CoDel | 2,175 |
| An unparsed stream loses only its excess | 2.2 times the link's rate, 5,000 packets | 18 | 1,751 |
| Up to 124 bytes of telemetry share a serial frame | 70 messages of 28 bytes a second on 23 kbit/s | 85% | At least 99% |
| A vehicle's flow waits for a good radio | 8 mission items on a radio beside a satellite | A satellite round trip for each | 0.95 s in all |

The unparsed stream took three tries. Exempting it from admission changed nothing, and dropping its excess gave 58. The
cause was that a fifth of random datagrams pass for RTP, so the stream seemed to have frames. Frames now need one SSRC. In
bursts of ten packets it delivered less under `fec` than under `best` (519 against 1,719), and now delivers 1,974. Clearing the reason for
shedding, to let the packets pass, also stopped the probes that correct the rate, and a stream stayed shed after a long pause.

The queue was meant to replace the command policer, and cannot. It orders one flow, and the policer protects the others:
without it, an 8 Mbit/s command flood on a 5 Mbit/s link took voice from 100% to 0.1%, and a 50 Hz command flow from 94% to 0.3%.

A message between daemons has no share of a radio that repeats of commands fill, and no path on a link that is kept for
commands. Moving it to the command class would give it an 80 ms deadline. It stays in `default`, and borrows the paths
and priority of commands for 8% of the link's rate.

## A whole session

`tests/system/mavlink_session.py` flies 25 Hz sticks, telemetry at Mission Planner's default rates, 500 parameters, 20
mission items and a 27 kB log, from an autopilot on a 57,600 baud port. The links are lossless, and the radio carries
24 kbit/s each way in 37 ms turns. "Direct" is the first link with no daemon. One run each, unsigned / signed, with the
withdrawn deadline rule and its bit for deferrable packets:

| Links | Through | Parameters, s | Mission, s | Log, s | Longest heartbeat gap, s | Loss shown | Sticks within 80 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| All four | Direct | 11.1 / 15.2 | 0.3 / 0.3 | 7.9 / 10.7 | 1.0 | 0% | 100% |
| | Classes by packet | 11.1 / 15.2 | 0.3 / 0.3 | 7.9 / 10.5 | 1.0 | 25% / 0% | 100% |
| | By flow | 11.1 / 15.3 | 0.3 / 0.3 | 8.1 / 10.7 | 1.0 | 0% | 100% |
| Satellite | Direct | 11.8 / 16.2 | 12.7 / 12.7 | 8.5 / 11.1 | 1.0 | 0% | |
| | Classes by packet | 11.7 / 15.7 | 12.7 / 12.8 | 8.6 / 11.1 | 1.1 | 22% / 0% | |
| | By flow | 11.9 / 16.1 | 12.7 / 12.7 | 8.5 / 11.1 | 1.0 | 0% | |
| Radio | Direct | 11.2 / 15.6 | 1.6 / 1.6 | 22 / 33 | 4.1 / 4.6 | 18% / 15% | 100% |
| | Classes by packet | Neither finished in 150 s | | | | | |
| | By flow | 13.7 / 28.4 | 2.0 / 2.3 | 46 / 53 | 2.0 | 11% / 14% | 86% / 74% |
| Radio and satellite | Classes by packet | 11.8 / not in 150 s | 12.7 | 8.5 | 2.0 | 82% | 89% |
| | By flow | 11.4 / 15.7 | 2.0 / 2.6 | 8.4 / 11.1 | 1.4 | 0% | 84% / 77% |

The 25% and 22% are one overtaken message each, and may be that fault of the test.

On the radio alone, the log and signed parameters were still slower than headers explain, until the changes in
[redundancy-cost.md](redundancy-cost.md). The log is sent at twice the
radio's rate, and the ground station requests each run of missing chunks separately, so the number of gaps probably
matters more than the bytes. That was not isolated. Sticks are lost on this radio even with no other traffic (91% in the
simulator), because the receiver discards those that waited for a turn.

## RADIO_STATUS

ArduPilot's `handle_radio_status` adds 20 or 60 ms to its stream intervals for each report below 50% or 20% free, and
takes the delay back only on reports above 90%. So reports must continue after the queue has gone, and the reporter
counts how many are owed. It reports the smallest queue of each 250 ms, because one burst of telemetry fills most of a
SiK's allowance and then drains. With nothing owed it is silent, so a healthy link carries no extra packet. `remrssi` is 0,
because ArduPilot records any other value as contact with the ground station. Log downloads were not found to obey it.

## Keyframe requests

The first version fell back to the odd port after an even RTP source port, as RFC 3550 pairs them. That was removed:
nothing says that the encoder owns that port, and a stray datagram from a peer's address can corrupt another program's
stream. An encoder that reads RTCP also sends it, so its reports, or the receiver's, name the port.

## Recognizing video

A test that random bytes pass once in 100,000 packets is certain to fire on a long encrypted flow. So weak tests apply only
to a flow's first datagram, and later ones need four transport packets, or consecutive RTP sequence numbers with one SSRC.
Opus was the hard case: its common first bytes 0x78 and 0x7c are H.264's STAP-A and FU-A. A fragment therefore counts only
if it has 400 bytes.

Streams of 120 frames with 4 keyframes were captured on loopback with default packet sizes, fragmented at an MTU of 1,400,
and classified as a flow to an unknown port:

| Sender | Packets | Not `video` | Frames | Keyframes | Audio packets recovered without the video |
| --- | --- | --- | --- | --- | --- |
| ffmpeg, H.264 in MPEG-TS | 1,089 | 0 | 120 | 4 | 174 of 174 |
| The same, with full datagrams | 1,081 | 0 | 120 | 4 | 174 of 174 |
| ffmpeg, H.265 in MPEG-TS | 1,111 | 0 | 120 | 4 | 174 of 174 |
| ffmpeg, MPEG-2 in MPEG-TS | 1,480 | 0 | 120 | 4 | 154 of 154 |
| ffmpeg, MPEG-TS in RTP | 604 | 0 | 120 | 4 | Not measured |
| ffmpeg, H.264 and H.265 in RTP | 978, 990 | 0 | 120 | 4 | |
| GStreamer, H.264 in RTP | 1,709 | 0 | 120 | 4 | |
| ffmpeg, VP8 in RTP | 1,078 | 21 | 120 | Unknown codec | |
| GStreamer, JPEG in RTP | 3,655 | 29 | 120 | Unknown codec | |
| ffmpeg, Opus in RTP | 201 | 201 | | | |

## Cost

Per-flow state is not free. In ns for each packet, the best of five runs on one core of a shared x86-64 machine:

| | RTP, one flow | RTP, 200 flows | MAVLink, one flow | MAVLink, 4,000 flows | Port scan | TCP | Random bytes on a MAVLink port |
| --- | --- | --- | --- | --- | --- | --- | --- |
| By packet | 9 | 9 | 14 | 14 | 12 | 8 | 17 |
| By flow | 33 | 56 | 57 | 207 | 145 | 12 | 946 |

Remembering the last flow took one RTP flow from 41 to 33 ns. A push and a pop of `FlowQueue` take 35 ns.

## Transfer times with the chosen design

An autopilot on a 57,600 baud port sends telemetry at Mission Planner's default rates and receives 25 Hz sticks, on
lossless links unless noted. The radio is a model of a SiK radio that carries 24 kbit/s each way in turns of 37 ms. Each cell has the
seconds with Kestrel, and then on the bare link, which for all links is the mesh. The radio's cells are medians of at least three
runs, and the others are single runs.

| Links | Signing | 500 parameters | 20 mission items | 27 kB log |
| --- | --- | --- | --- | --- |
| Mesh, LTE, radio and satellite | No | 11.1 / 11.1 | 0.25 / 0.25 | 8.1 / 8.1 |
| | Yes | 15.2 / 15.2 | 0.27 / 0.25 | 10.5 / 10.7 |
| Satellite | No | 11.8 / 11.8 | 12.7 / 12.7 | 8.5 / 8.6 |
| | Yes | 16.1 / 16.1 | 12.7 / 12.7 | 11.1 / 11.1 |
| Radio | No | 11.3 / 11.4 | 1.8 / 1.6 | 19 / 26 |
| | Yes | 15.8 / 15.6 | 2.4 / 1.7 | 23 / 33 |
| Radio with 10% loss | No | 19.6 / 16.3 | 6.6 / 5.5 | 31 / 64 |
| | Yes | 22.9 / 24.3 | 5.2 / 4.6 | 40 / 81 |

On the radio, a frame adds 19 bytes to about 110 bytes of telemetry, and 14 to a command. A satellite beside the radio
leaves the mission's time about the same, and takes what the radio cannot carry of the log.

`sudo tests/system/mavlink_session.py` measures this table. It needs the npm package that `scripts/test` installs.
