# What the status may conclude

## The problem

An independent tester (a model) tried the status as an operator would, and found four false statements. Each was reproduced with real daemons
(one run each, timed from the fault by polling the post's status):

| Fault | Before | After |
| --- | --- | --- |
| Mesh and LTE are cut in the idle fleet of `fleet-smoke` | All 52 paths of both links alive after 60 s, and P1 holding | All dead after 12.7 and 14.0 s, and alive 4.2 s after the restore |
| Mesh and LTE are cut in `pair-smoke` | Video `flowing` again after 2.5 s, with no complete frame | `stopped` from 1.3 s on |
| The same, voice | The page plotted 15 ms | 321 ms |
| An idle peer with a metered satellite is killed | "Restore a fast link" from 3.3 s, lost at 24.0 s | "Stopped answering" at 2.9 s, lost at 4.9 s |
| One of 52 idle spokes is killed | "Restore a fast link" at 15.3 s, lost at 18.8 s | "Stopped answering" at 5.0 s, lost at 7.2 s |

All four had one cause: the status reported a stand-in for the fact. It took a path's own probes for the link, bytes for frames, the quickest permitted path for
the delay, and a 25 s old answer for a running peer.

## A silent link

A path fails after 3 to 13 unanswered probes of its own. The [overhead budget](overhead-budget.md) gives a node with 52 peers about two probes a second on a link, in
rotation, so all paths reach that count together, after minutes.

| Option | Verdict |
| --- | --- |
| Probe more often | Not built. The budget exists because probes filled the medium. |
| Fail the engine's paths when the link is silent | Not built. Each path would then need a turn of its own to return, and 52 unreachable peers would start relay searches. |
| Take silence from received frames | Not built. It misses a dead transmitter, and a dead receiver does not kill the direction toward the peer. |
| Pool the probes of all peers, and apply the result only to the status (chosen) | No frame is added, and one answer from any peer ends it. |

`SilenceDetector` needs 16 unanswered probes, of which one peer may contribute two. Without that limit, the retries to three peers that stop together would
declare the link silent for a fourth. A link with fewer than eight peers has enough turns for each path to fail by itself.

## A stopped peer

The alert about links was true of the evidence: the only path that still counted as alive was slow. That path had not been probed since the peer stopped.

- A failure after which the peer has not been heard makes it `unanswered`, and the status then does not blame the links.
- `ContactChecker` probes the remaining paths once at that moment. A working mesh never triggers it, so a metered link has no more idle traffic.
- A hub without a radio for each spoke has no path that fails quickly. It probes the unmetered paths when a spoke misses three of its usual keepalives.

The third rule first applied between any two peers. `GroupOverloadTest.VoiceContinuesAfterTheJitterRises` then delivered 415 voice packets where 425 are expected.
A trace showed ten added probes, all between idle listeners: the jitter looked like a queue, the overhead budget slowed their keepalives, and the rule took that for
a pause and probed ahead of the budget. Skipping the probe while the airtime budget economizes was a wrong guess (413 packets), because that is another budget.
The rule now needs a peer with under half as many peers on the link as the node has, whose keepalives rarely wait for a turn.

Frames a second in the simulator, before and after: `scale-idle-hub` 101.4 and 101.3, the metered link of `link-metered-idle` 0.29 and 0.29, `serial-multipoint-idle` 2.33 and 2.33.
Twenty idle mutual peers at 30% loss, five seeds: 356.4 and 357.6 on a link of 512 kbit/s, and 60.3 and 60.5 if it is metered.

The added probes change the random draws of runs with a link failure. `multicast-delay-step` missed its bound on 1 of 100 seeds both with and without them,
with mean blackouts of 902 ms, but on another seed.

Among many mutual idle peers nothing shows that one has stopped until its next keepalive, 27 s among 53. The status gives the age of the last answer.

## Complete frames

The receiver runs the sender's `MediaParser` on what it delivers. It reads continuity from the stream itself, by RTP sequence numbers and MPEG-TS
continuity counters, and not from the flow's sequence numbers, so the verdict does not depend on how the sender sheds, and holds for multicast.

A frame rate alone cannot tell a slow camera from a stream that is shed to its keyframes, and a share of lost packets is unknown for MPEG-TS, whose counter has four bits.
The share of time between complete frames in which something was missing works for both, and is what a viewer sees.

Limits: one gap in 16 of MPEG-TS is invisible. An encrypted RTP frame that lacks only its start counts as complete, so such a stream reads `degraded` and not `stopped`.
A complete frame whose reference is missing counts too.

## Delay

The page took the quickest path that a class did not avoid. With no fast link alive, voice may use the radio, which commands fill, so it really went by satellite.
The receiver now sums the ages of delivered packets. The sender has no figure: the first acknowledged copy is often not the first that arrived, so at 30% loss
its estimate would be another stand-in.
