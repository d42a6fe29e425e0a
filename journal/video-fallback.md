# A fallback for a fixed-rate camera

## Problem

A 4 Mbit/s camera on a link of 3.5 Mbit/s showed nothing. Twelve on one mesh took turns, with freezes of 5 s. Such cameras also encode a small stream, and a
rule with a higher priority for it worked, but the viewer then had two windows, one of them frozen.

## Where the two streams become one

| Option (only the last was built) | Fault |
| --- | --- |
| Send both, and let the receiver choose | The small stream always costs its airtime, and the receiver learns of a shed frame only from its absence. |
| Two flows, merged by the receiver | The new stream's keyframe overtakes the old one's repairs. Waiting for their acknowledgement takes most of the deadline. |
| The sender puts both into the main stream's flow (chosen) | The sender needs two admissions for one flow. |

One flow has one order, and the receiver and the wire format need no change. The small stream has its own demand at the allocator, at the highest priority of a rule,
and keeps it while it is not sent, so that it can start at once. That reserve costs about half of a main stream among twelve.

Sending the small stream from its last keyframe would end a freeze at once, but those packets would be older than their deadline. So only a keyframe within a third of
the deadline is kept. That covers cameras that encode both keyframes from one picture, where the small one arrives just before the main one is refused.

## What the viewer sees

The output has the main stream's ports, SSRC, payload type and clock, and consecutive sequence numbers. ffmpeg and GStreamer change the picture's size at the
parameter sets, which both streams must therefore repeat. A test with real ffmpeg had them only at the start of its clip, by mistake. It showed that the main stream could
return at a keyframe without them, and was then decoded with the small stream's. It now waits.

The first version passed an encoder's restart on to the viewer, and ffmpeg then froze for good, as an independent tester (a model) showed. The output now keeps its identity, and each source's
offsets are set again at a keyframe whenever its SSRC or its clock has jumped.

Consecutive numbers fall behind the encoder's by about 370 a second. A new connection forgets that offset, and ffmpeg discards packets for as long as a jump looks like a step back, which can be
over a minute. Leaving the main stream's numbers alone would avoid that, but each return would look like a loss, for which a player waits. So the lag is bounded at a quarter of the number space, by a skip at the small stream's keyframes.

MPEG-TS is not spliced. Two multiplexes differ in their tables, PIDs, continuity counters and clocks, and carry the sound too.

## When to switch

A switch down freezes the picture until the small stream's next keyframe, half a second on average. So:

- A waiting main stream with a fallback asks at one priority lower. It takes free room, and no turn from a running stream.
- On a private path the main stream returns only if it fits with the usual margin. Without a fallback, trying at 75% is right, because there is nothing to lose.
- After a failure it skips a keyframe, and waits twice as long after each short run. At first a long run allowed an immediate retry. When the small stream's keyframes came just after the main
  one's, two failed keyframes then hid two small ones: `video-fallback-slow-link` froze for 2.1 s on one seed of 30, and now for 1.3 s at most.

## Results

The two streams' keyframes are at independent times, which is the worst case. 30 seeds each, mean and worst:

| Scenario | Longest freeze | Frames shown | Main stream's frames |
| --- | --- | --- | --- |
| `video-fallback`, seeds 201 to 230 | 1.1 s, 1.7 s | 96.3% | 42.2% |
| `video-focus`, whose other drones have no fallback (6 seeds, before its extra parity) | 5.5 s, 6.4 s | 46.8% | 46.8% |
| `video-fallback-slow-link`, seeds 1 to 30 | 0.6 s, 1.3 s | 98.6% | 47.6% |

With real daemons and a link that falls from 20 to 1 Mbit/s and returns, ffmpeg 5.1 and GStreamer 1.22 each showed the main stream, the small one and the main one again, bit for bit. In
the group during which the rate fell, ffmpeg showed about 30 concealed frames.

## Restarts

Offsets that hide an encoder's restart [outlive the connection and the daemon](bugs/fallback-numbers-jump-at-restart.md).

The rest of the splicer's state once belonged to one flow, which ends with its connection or after 20 s of silence. That caused three bugs. The node now keeps it in a `SpliceTable`, by viewer and for 10 minutes
after the last packet, and any later flow continues from it.

| Option, compared by reasoning | Result |
| --- | --- |
| Never retire a flow that has a fallback | It covers a camera's reboot, but not a new connection. |
| Keep the state on the node | Chosen. It covers everything but a restart of the sender's daemon, which the anchor covers. |
| Also write an upper bound of the output's numbers every few seconds | It would hide a reboot of the whole drone. But the daemon cannot tell a player that has stayed open from one that starts the next day, and for that one the old SSRC breaks RTCP for good. Not built. |
