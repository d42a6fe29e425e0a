# Problems that the known issues of 0.3.0 omitted

A review (by a model) of the journal, the results and the audits of 0.3.0 found twenty reported problems that its list of open bugs lacked or
understated. The new figures are from a late development build of 0.4.0. "The short audit" ran on an earlier one, and its counts cannot be compared
with those of the audit of 30 minutes.

| What was reported | What became of it |
| --- | --- |
| A member delivered two positions of a revoked guest while its status showed the revocation. | [Fixed](bugs/revoked-node-hears-uninformed-key.md) in simulations; those two packets were not traced. The short audit had no ignored revocation. |
| A revocation took 11.7 s during a post's death. The audit had 1,214 slow revocations and 1,261 slow joins. | [One cause is fixed](bugs/revocation-slow-without-post.md). The rest is [now listed](bugs/audit-slow-joins-and-revocations.md), without a case. |
| The audit had 17,540 late packets, and nodes with only the mesh missed 11% of commands. | Covered by WRONG125, WRONG133 and MISS99. The short audit had one late packet. |
| The audit had 1,818 blackouts after a restart. | [Now listed](bugs/audit-blackouts.md), without a case. The short audit had 46. |
| The audit had 82 stalled uploads. | Covered by HANG108. The short audit had none. |
| The audit had 637 marked repeats. | A documented limit after the loss of a post or a disk, and not listed. The short audit had 108. |
| `kestrel send` failed for lack of a daemon, 1.1 s before the daemon's kill. | [Fixed](bugs/send-fails-at-restart-in-first-request.md), for the one path in the code that fits. |
| An inbox that is restored without a reboot goes unnoticed. A second `kestrel send` does not mark the files of the first. | The first is [fixed](bugs/inbox-restored-in-place-unmarked.md), and the second [listed](bugs/send-second-run-repeats-unmarked.md). |
| In `link-pair`, the status falsely says that P1 holds or fails. It gives no age for group packets of an unconnected origin. | The false verdicts are [now listed](bugs/status-false-verdict-on-link-pair.md), with two cases. The [absent age](bugs/status-omits-repeated-group-packets.md) states nothing false, and is not listed. |
| A keyframe's allowance made video a few milliseconds late (seed 3343). A route to a lost post made 137 voice packets late. | That seed now passes `ChangingLinkTest`, `RandomFaultTest` and `GroupAsymmetryTest`, although no fix aimed at it. MISS94 and WRONG125 cover the voice, whose fix is still unproved. |
| The audit had 11,612 blackouts, and earlier untraced ones lasted 4 to 16 s. | Partly covered by HANG101, HANG109, HANG110 and MISS94. The rest is [now listed](bugs/audit-blackouts.md), without a case. |
| A rotation of the event log can void the record of a clean stop. | [Fixed](bugs/event-rotation-voids-clean-stop.md). |
| The worst pair of `fleet-smoke` got 99.69% of its commands in one real run, as did that of `fleet-serial-only` in a simulation. | `fleet-serial-only` still has 99.69% on one of ten seeds (8), which fits MISS27 but was not traced. `fleet-smoke` misses none on six simulated seeds; the real run was not repeated. |
| A gateway with 1,000 peers missed 2,482 of 53,040 commands in one of three runs. | Not measured again, and not listed: a stall of the host has not been ruled out. [The benchmarks](../docs/benchmarks.md) report it. |
| The case of HANG81 fell to 96%. The gap on a fast delay ramp grew to 2.2 s. Eight disjoint pairs miss 0.12% of commands. | That case passes, at 97% with one stall of the lab (one run); MISS35 describes such discards. [The promises](../docs/promises.md#p1-commands) state the ramp's pause. The pairs are [now listed](bugs/shared-disjoint-uploads-lose-commands.md), with a case. |
| After a rise of the jitter, a route discards commands. A lone direct path's break costs 2 to 11 commands, and a post's death about eight. | Now listed, with a case for [the jitter](bugs/relay-jitter-rise-discards-commands.md) and one for [the break](bugs/relay-direct-path-break-loses-commands.md). The post's death has none. |
| A key rotation queues a mesh of 250 peers for 1 s. Packets are lost within a round trip of a connection's release. | [The rotation](bugs/key-rotation-queues-large-mesh.md) and [the release](bugs/packets-lost-at-connection-release.md) are now listed, without cases. Neither was measured again. |
| The campaign's voice fell from 91 to 84%, and its longest blackout rose from 2.3 to over 12 s. | Covered by MISS94. One later run had 85% and 6.7 s, so the regression remains. |
| Real daemons freeze video for 2.2 to 4.3 s after a short dip. Recorded links miss 4 of 13 targets, and `thin-mesh` delivers 92.5% of commands. | The freeze is [now listed](bugs/short-dip-stops-video.md), with a case. `thin-mesh` still has 92% in its steady state (12 draws), which WRONG8 covers. The recorded links were not run again. |
| The post needs 1.0 core in place of 0.8. Sending 1 GB takes 5.5 s in place of 3.4 s. | Not measured again, and not listed. They are regressions of speed, which [the results](../docs/results.md) and the benchmarks report. |
