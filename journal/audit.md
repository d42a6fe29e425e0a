# Auditing the promises from outside

The lab's checkers were written beside the daemon, and could share its misreadings. [The audit](../audit/README.md) was
written from the requirements, the documents and `--help` alone.

## Method

- **Python, not C++.** The busiest client receives about 5,000 packets a second. Both ends take the time from the kernel
  (`SO_TIMESTAMPING`, at the device queue and on receipt), so a slow client changes the load but not an age.
- **Record, then judge.** Two errors of the checker were fixed and the same record judged again, in 4 s.
- **A tmpfs for each node**, so that one node's disk can fill. It makes a sync free, so syncs are tested only on separate machines.
- **No clock synchronization between machines.** Probes outside the tunnel give a causal bound, so an age is never overstated.
- **The short form has 1 s deadlines.** On a loaded host a stalled emulator is an outage that the record does not show,
  and the daemon may then stretch a deadline. The short form therefore says nothing about 80 ms.

## One machine

The host has 32 cores, and the audit shared its 14 with builds and simulations. Missed ratios are therefore inconclusive.

| Run | Load average | Faults | Real-time packets delivered | Messages confirmed | Safety violations |
| --- | --- | --- | --- | --- | --- |
| 53 nodes, 200 s, seed 3, d06d7aa | about 40 | 30 kills, and 15 each of pause, wipe, rollback, full disk | 1,119,450 | 48,418 | none |
| 53 nodes, 900 s, seed 4, 55960ac | 120 to 220 | 133 kills, 67 pauses, and 66 each of wipe, rollback, full disk | 4,001,312 | 163,832 | one late command |
| 13 nodes, 100 s, d06d7aa | | 341 pauses of the post, 30 to 220 ms | 258,357 | 3,704 | none |
| 53 nodes, 80 s, 55960ac | about 25 | 253 such pauses | 373,522 | 19,603 | none |

The first two also had link cuts. In the 900 s run, 154,784 messages arrived, 295 were reported as expired, and 8,753 were
on a sender's disk when it was wiped or rolled back. 592 repeated after the loss of the receiver's disk, all within the
documented exception.

**One command arrived after 98.29 ms**, with a deadline of 80 ms and every link up. The post sent it 66 ms after resuming from a
pause of 3.7 s. It arrived together with the next two, whose ages were 78 and 52 ms. The cause is not known. The receiver may have
been descheduled between its deadline check and its write, or may have taken the sender's pause for 250 ms of silence
on the fast paths. 36 pauses of 0.3 to 0.8 s on 13 nodes did not reproduce it.

**P1 failed in both runs with link cuts.** In the 900 s run, 1,115 of 525,226 commands missed, and 0.83% on the worst pair. 981
of those fell within about 100 ms of misses on four or more pairs; the rest are 134 of 520,618. 53 of the 54 gaps over 500 ms
came in two episodes, in which restarted daemons delivered nothing for up to about 6 s. For the two that were examined in the
first episode, the TUN device was absent for most of that time, so the start itself was slow.

**With only the serial radio left**, commands missed more than P1 allows:

| Run | Missed | Sent |
| --- | --- | --- |
| 7 nodes, `--faults serial_only`, 85da1ca (none of 8,378 missed while the mesh was up) | 30 | 2,415 |
| The same at 55960ac, after the radio's scheduling changed | 2 | 2,423 |
| 53 nodes, d06d7aa, without misses shared by four pairs | 102 | 2,253 |
| 53 nodes, 55960ac, likewise | 62 | 12,831 |

With only the satellite, the median age held, and 926 of 27,348 commands never arrived. That count includes the first second after each cut.

**Reads return 507 while a disk is full.** The first run reported it as an undocumented status. Nothing is lost, so the
checker now allows it during that fault only.

## Six machines

Each virtual machine ran one daemon on ext4, with an MTU of 1500 and 10% loss (in the first run, not on what the post sent). Wall
clocks differed by up to 21 years, and were stepped by hours during the runs. A power loss drops unsynced writes. Every node both
sends and receives bulk. The runs also had partitions and pauses.

| Run | Power losses of a node | Confirmed | Lost | Repeated after acknowledgement | Late packets |
| --- | --- | --- | --- | --- | --- |
| No rate cap, 4a3e97f | 29 | 70,116 | 0 | 0 | 0 |
| 30 Mbit/s, 85da1ca | 69 | 15,663 | 0 | 0 | 0 |
| 60 Mbit/s, 55960ac | 29 | 12,702 | 0 | 0 | 0 |
| Control: `fsync` does nothing, no rate cap | 4 | 13,820 | 0 | 8 | 0 |
| Control: `fsync` does nothing, 30 Mbit/s | 4 | 8,289 | 798 | 25 | 0 |

The capped runs include power losses of all six at once. The first control lost nothing, because without a backlog a message had arrived
before the power failed. So the first run is weak evidence about the sender's syncs, and the rate cap was added.

## Two 30-minute runs that the audit spoiled

Both ran 53 nodes at 195f202, each on a machine of 8 cores that was over 90% busy. **They say nothing about P3.**
The `rollback` fault failed with ENOSPC while it copied a snapshot back, on 18 and 17 nodes, the post among them. It
left a truncated store, did not record the fault, and left the daemon stopped until the node's next fault. The error surfaced
only at the end, so the runs were not drained.

| Reported | Seed 6 | Seed 7 |
| --- | --- | --- |
| Real-time packets late, repeated, reordered, corrupt or stale | 0 | 0 |
| `P3.lost` | 28,959 | 32,511 |
| `P3.duplicate`, `P3.id`, `P3.idempotency` | 23 | 21 |
| `P3.expired_count`, `P3.unreported_gap` | 26 | 19 |
| `P3.status` | 1,965 | 0 |
| Timing: pairs over P1's miss ratio; gaps; slow recoveries | 52; 159; 145 | 52; 127; 117 |

The post logged a malformed store and set it aside in both runs, which fits the new message ids. The other reports were not
traced one by one, so a real fault could hide among them.

A run of 170 s on the same code and an idle 32-core machine had 13 rollbacks that worked, 65 other node faults, and 47,679
confirmed messages. It had no safety violation. It missed P1: 448 of 175,039 commands (0.26%), with 37 pairs over the limit
and 0.74% on the worst. 362 of the misses fell within 100 ms of misses on four or more pairs. In the eight such episodes that were
examined, arrivals of commands and voice fell together for 30 to 60 ms, and in several so did those of positions between vehicles, so the emulator or the host had stalled. 55 of the other 86 had only the
radio; [commands.md](commands.md#stalls-were-taken-for-a-slow-radio) has their causes.

### Why the space was missing

**The cause was a race in the audit.** `kestrel-lab kill` only sends the signal. The audit deleted the store at once, and the
exiting daemon's descriptors kept its space. A store that filled over half of its disk then left no room for the snapshot.

| Guess | Test | Result |
| --- | --- | --- |
| The store outgrows its quota | Sampled every file each 2 s | No. The busiest vehicle fills its 96 MiB with backlog, far below the quota of 1 GB, and then refuses posts. |
| A sparse file is copied densely | Compared sizes with allocated blocks | No. No store had 100 KiB of holes. |
| The killed daemon still holds the files | Timed its lock after 12 kills of an idle daemon with an empty store | Free at once, so this guess was **wrongly dropped**. |
| The same | Read the used space after the deletion, on the loaded fleet | Up to 16 MB stayed in use, for 1 to 48 ms, in at least 30 of 112 rollbacks. |

The second test followed a run that failed after 800 s, with a snapshot of 96,372 KiB for a disk of 98,304 KiB. The audit now
waits for the store's lock and for the space. Any failure of a fault or a client ends the run at once.

## Long runs on one machine

53 nodes on 14 of the host's 32 cores (16 at 7fc4d5e); other jobs used the rest. Every run was drained.

| | f4bee1a, seed 6 | 2b974cc, seed 7 | d8175d7, seed 8 | 7fc4d5e, seed 12 |
| --- | --- | --- | --- | --- |
| Duration | 1,800 s | 900 s | 1,800 s | 1,800 s |
| Mean load average | 23 | 18 | 24 | 11 |
| Kills; pauses; wipes; rollbacks; full disks | 266; 133; 133; 133; 133 | 133; 67; 66; 66; 66 | 266; 133; 133; 133; 132 | 266; 133; 133; 133; 133 |
| Real-time packets delivered | 9,694,556 | 4,811,295 | 9,645,667 | 9,550,688 |
| Messages confirmed | 399,570 | 204,442 | 398,955 | 398,736 |
| Delivered; expired; lost with the sender's disk | 387,511; 183; 11,876 | 197,672; 86; 6,684 | 391,256; 198; 7,501 | 390,549; 167; 8,020 |
| Repeats that the loss of the receiver's disk allows | 1,296 | 557 | 1,428 | 1,262 |
| **Safety violations** | 0 | 0 | 0 | 0 |
| Commands missed | 2,967 of 1,535,675 | 1,202 of 768,817 | 220 of 1,511,114 | 1,340 of 1,516,792 |
| Worst pair; pairs over 0.1%; gaps over 500 ms | 0.27%; 50; 3 | 0.28%; 35; 2 | 0.038%; 0; 0 | 0.15%; 26; 36 |

**P1 failed in the first two runs, mostly while the emulator lagged, and held in the third.** [The fourth](#p1-failed-at-7fc4d5e) failed differently.
In the first three, most misses start 20 to 50 ms after LTE returns to half of the fleet, on
many pairs at once. The emulator's one thread then goes from about 72% busy to 89 to 100%, while the post's data plane does not
get busier. Raw UDP on an idle satellite link, outside the tunnel, was delayed by 6 to 31 ms extra at each of 11 returns, against a median of
0.5 ms. The check was left as it is. The 99th percentile of a probe's lag was 10.2 ms in the second run and 3.4 ms in the third.
Each commit ran once, with its own seed on a shared host, so the gain cannot be assigned to the code alone.

| Commands missed | f4bee1a | 2b974cc | d8175d7 | 7fc4d5e |
| --- | --- | --- | --- | --- |
| Within 0.5 s of LTE's return (1 s on the radio alone) | 2,678 of 109,701 | 1,055 of 56,349 | 183 of 109,192 | 159 of 109,247 |
| Otherwise, with mesh or LTE up | 186 of 1,396,903 | 79 of 696,806 | 17 of 1,368,787 | 1,125 of 1,364,873 |
| Otherwise, the post cut to the radio | 62 of 19,167 | 5 of 9,459 | 3 of 21,202 | 30 of 26,984 |
| Otherwise, **one node cut to the radio** | 41 of 9,904 | 63 of 6,203 | 17 of 11,933 | 26 of 15,688 |
| With mesh or LTE up, and a probe's lag of at most 10 ms | | 26 of 668,830 | 26 of 1,380,148 | Not measured |
| The same with more lag | | 942 of 45,330 | 128 of 24,105 | |

**One node on the radio alone misses P1.** Each pair passes only because it spends little time in that state.
[commands.md](commands.md#a-stall-of-30-ms-cost-140-ms-of-commands) has the cause: a radio merges the frames that a stall has queued, and
the queue then persists. Since that finding, a radio keeps idle time after a stall. The audit shows no clear gain from it:

| Missed on the radio alone | d8175d7, seed 8 | e99dc06, seed 10 (below) | 7fc4d5e, seed 12, with idle time |
| --- | --- | --- | --- |
| One node cut | 0.14% | 0.019% | 0.17% |
| The same, within 1 s of LTE's return | 2.1% | 1.8% | 1.2% |
| The post cut | 0.014% | 0.079% | 0.11% |

Each figure rests on 2 to 44 misses in one run, and the two runs without idle time differ by a factor of seven.

### A duplicate after a full disk

The rate control changed after the long runs, in eaae7b8. That code first had a run of 240 s, with seed 9: 108 node faults, 1,425,672
packets, 58,214 messages, and no violation. 20 of 221,753 commands missed.

**Its run of 1,800 s, with seed 10, failed: 15 `P3.duplicate`.** It had 798 node faults and 406,660 confirmed messages,
and no other violation; 144 of 1,531,276 commands missed, and 0.026% on the worst pair. All 15 belong to one stream. For the first:

| Time, s | Event |
| --- | --- |
| 0 | The post's disk is copied. |
| 0.8 | The reader acknowledges the message. |
| 1.5 | The sender's disk fills, until 8.7 s. |
| 1.8 | The sender reports the message as acknowledged. |
| 2.1 | The post restarts with the copy. |
| 9.1 | The sender is killed, for 27 s. |
| 12.3 | The post's inbox opens, and returns the message again. |

The sender ran for 7 s after the post's start, so the documented exception does not apply, and the checker is right. The full disk had
closed the sender's store, so it sent no watermarks. [full-disk.md](full-disk.md) has the reproduction and the fix. eaae7b8 changed
nothing in the bulk store, so the earlier runs probably never met this combination.

### P1 failed at 7fc4d5e

1,106 of the 1,340 misses, and all 36 gaps, fell within 28 s, starting 782 s into the run. They hit the whole fleet, mostly with every link up.

| | Those 28 s | The rest |
| --- | --- | --- |
| Commands missed | 1,106 of 19,989 | 234 of 1,496,803; 0.028% on the worst pair |
| One node cut to the radio, outside LTE's returns | 3 of 34 | 23 of 15,654 |

In the worst seconds the audit's own 50 Hz senders paused for up to 149 ms, and positions between vehicles, which do not pass the post's daemon,
took twice as long. The host's load average rose from 10 to 16. That suggests contention for the cores, but no process was identified, and
the run counts as a failure of P1.

**A replay of the first 840 s of that seed passed every check**, so the schedule alone does not cause the episode. It had 372 node faults, 4,612,410
packets and 187,797 messages, at a mean load average of 21. 44 of 715,097 commands missed, and 0.022% on the worst pair. Outside LTE's
returns, 5 of 6,224 missed with one node cut to the radio (0.08%), and 5 of 9,578 with the post cut. Just after a return, 6 of 855 missed with one node cut.

**A second full run, with seed 13, passed every check.** It had 797 node faults, 9,594,631 packets and 386,587 messages. 580 of 1,500,437 commands
missed, and 0.093% on the worst pair. Compilers and tests used the machine's other 16 cores during its second half, and nearly all seconds with six or
more misses fell there. Outside LTE's returns, 18 of 14,234 missed with one node cut to the radio, and 28 of 20,517 with the post cut.

## Overlapping faults

The default schedule met the duplicate once in several long runs, so [`--overlap`](../audit/README.md#overlapping-faults) injects faults
on both ends of a stream at once.

| Commit | Runs | Messages | Safety violations |
| --- | --- | --- | --- |
| c4b2b31, before the full-disk fix | 18 | 81,409 | 125 `P3.duplicate`, with seeds 41, 43 and 51 |
| f8da304 and e1b9dee, after it | 19 | 84,113 | 0 |
| 7fc4d5e, 7 nodes, 200 s each, seeds 71 to 76 | 6 | 26,309 | 0 |

The last six had 365 node faults and 1,613,792 real-time packets, and passed the timing checks too, with the short form's 1 s deadlines.

The mode also found two timing faults, both since fixed:

- With a command deadline of 1 s and only the radio left, 30% of commands were lost, which is the link's own loss.
- A node that restarted while the post could not receive on its fast links got no command for as long as that cut lasted.

## 53 machines

One daemon on each virtual machine, with ext4, 10% loss, 10 ms of jitter, 1% duplicated and 1% reordered packets, and 10 Mbit/s for all
but the post. Wall clocks differed by years. Power losses hit one node, the post, or all 53 at once. Partitions cut off half of
the fleet, or one direction between the post and 13 nodes. The network's conditions were lifted for the end of the drain.

| | f4bee1a, rehearsal | f4bee1a | d8175d7 | 7fc4d5e |
| --- | --- | --- | --- | --- |
| Duration of the load | 642 s | 506 s | 1,815 s | 1,810 s |
| Power losses of a node; kills; pauses; clock steps | 602; 175; 185; 189 | 167; 170; 142; 150 | 1,098; 489; 509; 514 | 1,101; 482; 468; 522 |
| Real-time packets delivered | 3,169,806 | 2,706,610 | 9,845,121 | 10,145,968 |
| Messages confirmed, and delivered once and in order | 187,711 | 111,711 | 394,714 | 386,572 |
| **Safety violations** | Only the audit's own, below | 0 | 0, and one error of the audit, below | 0 |
| Commands missed; worst pair | Invalid | 78 of 393,395; 0.053% | 16 of 1,441,662; 0.020% | 12 of 1,449,556; 0.0078% |

The run at 7fc4d5e passed every check, timing included. It had 51 partitions. 20 power losses hit all machines, 20 the post alone, and 21 one other node.

## Errors of the audit

- It blamed two missing messages on a later wipe of the sender, and expected `Kestrel-Gap`. One had expired, and one was lost in an
  earlier rollback. The same logic let any later wipe excuse a lost message. A disk loss now excuses a message only if no
  later one had left the sender before it.
- A 240 s run was discarded: a rebuild removed `kestreld` just as a node restarted. For a long run, pass a copy of the build's
  `bin`, with `lib` beside it, as `--bin-directory`.
- It took "acknowledged" under a message's first id as proof that the sender knew of its second id's acknowledgement. The sender
  had been wiped between two posts, and the receiver was then rolled back. That gave one false `P3.duplicate`.
- It converted a timestamp from before a clock step with the offset from after it, if a newer packet on another socket was read
  first. On 53 machines, 13 such probes and 2 video packets gave 6,165 false `P2.late` and 4,491 false `P4.stale`.
- The post's receiver crashed 16 times in that run, on a probe that arrived before the kernel had enabled timestamps.
- In the 30-minute run on 53 machines at d8175d7, one node's probe socket drew an ephemeral port that its receiver needed. The checker
  therefore fails that record with `record.error`. That node's real-time reception is unrecorded for 206 s, and it got no
  further kills, pauses or clock steps. Probes now leave from a fixed port, and the run at 7fc4d5e had no such error.

## Judging the requirements instead of the manual

The runs above passed because they only cut links, and because the checker accepted the manual's exceptions. The audit now changes
delays and rates, overloads each class, and adds retries, files, relays, multicast, reloads and rosters.

| Source of a link's state | Decision |
| --- | --- |
| The daemon's status | Rejected: it is what the audit tests. |
| Probes outside the tunnel | Only on separate machines. They wait in the daemons' own queues, and so excuse them. |
| A replay of the injected events | Chosen. A foreign sender with a fixed window has a known bound on its queue. |

A pair's ratio over a whole run hides short conditions, so P1 is also judged for each medium while it is the only fast link.
All runs shared 8 cores with other jobs, so their missed ratios are inconclusive.

| Engine | Nodes, duration | Commands missed | Late packets | Blackouts | Other violations include |
| --- | --- | --- | --- | --- | --- |
| f6d1172 | 15, 180 s | 494 of 43,567 | 45 | 122 | No command for 16 s behind a foreign queue |
| f6d1172 | 19, 240 s | 20 pairs over the limit | 10 | 268 | 19 repeats after a receiver's disk loss; a wiped post admitted a revoked node |
| 63ac27c | 55, 240 s | 10,915 of 201,001 | 8,635 | 459 | 4 stalled messages |
| 63ac27c | 9, 30 s, 1 s deadlines | No pair over the limit | 0 | 6 | 17 multicast packets reordered across a sender's restart |

`audit.machine` was rehearsed in five network namespaces, with SIGKILL in place of power loss. Two drained runs passed. A third was
checked before it had drained, so it says nothing about P3; it had 1,012 late voice packets behind a 10 Mbit/s shaper.

The extension had errors of its own:

- **Disk faults had no effect in the first runs**, the first row included. Each tmpfs was mounted after the lab had made its mount namespace. The
  sign was that no post got 507. The run now checks that each daemon uses its disk, and the checker requires evidence that faults took effect.
- The client waited for `may_have_arrived` to resolve, which it never does after the receiver's wipe. That gave 1,453 `P3.lost` on 55 nodes,
  for messages whose final state it never read.
- It expected the status to show a roster within 33 ms, and `kestrel send` to start without a daemon. Neither is promised.

## Blackouts and late packets under the new rate control

Each run had four cores of a shared host. The last two had load averages of 44 and 50, so their missed ratios are inconclusive.
With 17 nodes, link events took up to 2 s to apply. **No run passed.**

| Engine | Nodes, duration, seed | Blackouts of group voice | Other blackouts | `P4.suppressed` | Late | `P3.stalled` |
| --- | --- | --- | --- | --- | --- | --- |
| 67b5c6c | 11, 200 s, 21 | 3 | 5 | 3 | 4 | 0 |
| 9658da8 | 11, 200 s, 22 | 5 | 3 | 1 | 0 | 3 |
| About 74802b3 | 11, 200 s, 23 | 2 | 3 | 2 | 0 | 3 |
| ad1cd0b | 17, 240 s, 21 | 8 | 4 | 4 | 23 | 1 |
| d0c6562 | 11, 200 s, 24 | 16 | 6 | 1 | 0 | 1 |

[multicast.md](multicast.md#the-talker-detects-failures) and [relays.md](relays.md#routes-that-share-a-slow-link) have the causes that were fixed there.

- **Positions 1.0 to 1.5 s old after a link returned.** A packet that entered within 500 ms of the end of an outage kept its extended deadline, however late it came.
  The grace now ends 800 ms after the first frame. One position was still late, probably because an idle failed path is probed only every 1.2 s, so positions now have no grace.
  Two engine tests with one pair did not reproduce it. `link-return-positions` does, with bulk load: 1.4 s on 2 of 12 seeds before, and at most 487 ms after.
- **Acknowledgements of bulk waited behind an upload** that a foreign queue had slowed. They now overtake it. That alone did not end `P3.stalled`, because the upload's rate was nearly 0.
- **21 voice packets were 805 to 841 ms old**, between a satellite-only and an LTE-only vehicle as the post restarted. Not fixed. When the round trip exceeds `max_deadline_ms`, the policy
  assumes equal delays in both directions, which relayed routes need not have. This cause is inferred from the policy, not reproduced.
- One position took 588 ms just after its sender resumed from a pause. It was not traced.
- **Open blackouts.** Half of the last run's came from one foreign queue on the talker's uplink, which also stopped its unicast voice for 5.7 s. Group voice to an overloaded member
  stopped for 2.5 to 4 s after a pause of the post, and a talker's positions stopped for 11 to 13 s on its radio alone. The simulated matrix has neither a foreign queue nor that
  combination, and does not reproduce the third. It had a blackout in 33 of 119 faults at first, about five of them held links that the audit excuses, and in 8 of 141 at d0c6562, on another seed.

## The extended audit on 12 machines

ad1cd0b, seed 4101: a post with three cores, and 3 drones, 6 vehicles and 2 guests with one each. All but the post had 10 Mbit/s, and sent with
10% loss and 10 ms of jitter. The MTU was 1500, and wall clocks started up to 3.9 years apart. The load and the nodes' own faults ran for 33 minutes, and
the schedule of power losses and network faults for 28.5. The network's limits were lifted for the drain, which completed.

| | Count |
| --- | --- |
| Power losses of a node; partitions; delay steps of 200 ms | 257; 21; 7 |
| Kills; pauses; clock steps; periods of read errors; reloads; roster changes; overloads | 36; 20; 32; 29; 20; 32; 147 |
| Real-time packets delivered, without overloads | 4,083,351 |
| Messages confirmed; delivered; reported as expired | 631,160; 617,578; 13,582 |
| Files delivered | 3,103 |
| **Safety violations** | 0 |
| Commands missed on a fast link; worst pair | 3 of 376,999; 0.007% |
| **`flow.blackout`** | 12 |

**The run fails on those blackouts.** No other kind occurred.

- Nine came in four of the seven delay steps. Three vehicles' voice stopped for 7.8 to 10.1 s, and one drone's commands and video for 3.4 and 3.8 s.
  In the two steps that were examined, probes outside the tunnel kept arriving. The simulator pauses for at most 0.84 s on one or two such links, so the cause is not known.
- In three, members got no multicast voice for 2.7 s, from 1 s after the talker's pause had ended.

Some vehicles' CPUs were 98% busy. The probes wait in the daemons' own queues, so only 85% of commands counted as having a fast link.

A copy of the record after 11 minutes crashed the checker: it had deliveries whose posts were not in the copy. The checker now reports those as `P3.corrupt`.

## The extended audit on one machine

32b98fd, seed 4207, Wi-Fi links: a post, 7 drones, 22 vehicles and 2 guests, planned for 27 minutes. **The run fails on late packets, and it was aborted after 21 minutes**,
because the audit's own `rollback` got ENOSPC while it restored a snapshot. That defect is open. The record was not drained, so `P3.lost` and `file.failed`
include data in transit, and it does not show whether any message was lost. Faults in progress at the abort can add a few violations.
Its 16 cores were 62% busy. A real-time timer on them woke over 5 ms late 2355 times, and at most 36 ms late.
A start with 55 nodes kept them 87% busy, and was stopped unchecked.

| | Count |
| --- | --- |
| Faults | 853, of 29 kinds |
| Real-time packets delivered, without overloads | 3,818,986 |
| Messages confirmed; delivered; expired; lost with the sender's disk | 209,282; 196,427; 3,094; 4,548 |
| Files delivered | 1,993 |
| Commands missed on a fast link; worst pair | 13,138 of 596,383 (2.20%); 10.43% |
| The same while only the mesh was fast | 11,850 of 110,516 (10.72%) |
| While only LTE was | 423 of 52,275 (0.81%) |
| While only the radio was | 222 of 12,419 (1.79%) |

| Violation | Category | Count |
| --- | --- | --- |
| `P2.late` | safety | 1,539 |
| `P3.lost` | safety | 5,213 |
| `file.failed` | safety | 5 |
| `record.error` | safety | 1 |
| `P3.repeat_after_disk_loss` | documented | 268 |
| `roster.revoked_after_disk_loss` | documented | 24 |
| `P1.gap` | timing | 224 |
| `P1.miss_ratio` | timing | 36 |
| `P1.single_link` | timing | 3 |
| `P1.slow_path` | timing | 5 |
| `P4.suppressed` | timing | 9 |
| `flow.blackout` | timing | 739 |

One vehicle that had only the 5 ms mesh got commands up to 470 ms old, for over 5 s after the post's mesh had returned. The cause was not traced.
The emulator's thread seemed saturated in `top`, which shows a process's total for its first thread; it used 27% of a core.

At the same commit, the 24-hour soak passed with seed 4208, and each of the 17 fuzzers ran for a minute without a failure.
The slowest, `faulty_peer`, reached only 2,261 inputs.

## Outboxes, marks, the role, joins and routes

The audit checked almost none of [the promises added since 0.2.0](../audit/added-promises.md#promises-since-protocol-version-3). An independent tester (a model) added
outbox files with the loss of the receiver's inbox, the marks, redirects, uploads to the role `post`, guests that join and are revoked, and a chain of relays.

| Question | Options | Decision |
| --- | --- | --- |
| Where do the new nodes run? | A second fleet with its own schedule; the same fleet | The same fleet, so that one record has every fault beside every feature. Each addition has a count on the command line. |
| How does a route get many hops? | A fault that rearranges vehicles; nodes that are always in a chain | The chain. A fault would have to reserve several nodes, because the lab's cuts do not nest. |
| Which of two posts' copies must be marked? | The one that is read second; all but one | All but one. A post can hold the unmarked original through a pause, and its reader then gets it last. |
| When has a node learned a revocation? | After 5 s; when its own status shows it | Both. The first is a timing check, and the second a safety check that a slow host cannot fail. |
| Does an age exceed the status's guaranteed age? | Compare with the statuses around the packet | Not checked. The status is sampled once a second, and a deadline can rise and fall in between. |

**Every earlier kill on one machine was a reboot.** The first record had 287 marks after plain kills, which the manual rules out. The store was right: the lab gives each start
a new time namespace, and the store takes a new monotonic clock for a new boot. So no earlier run on one machine tested the restart that opens the inbox at once. The daemon's wrapper now enters
the previous namespace, and `reboot` is a fault of its own. The first attempt mounted another `boot_id` for a reboot, which changed nothing for the same reason.

The next record had 519 unexplained marks, also the audit's: it moved each node to a new state directory and left the commit file, which is a wipe without a reboot.

The ENOSPC of a rollback was probably a dense copy of a sparse store on a full disk. The snapshot now keeps its holes. That cause was not reproduced.

All runs below had 5 to 16 nodes on a saturated host, so they say nothing about timing. Each had `P3.repeat_after_disk_loss`, except the two that found bugs with only wipes.

| Run | Faults | Messages confirmed | Outbox files; offered again | Other safety violations |
| --- | --- | --- | --- | --- |
| Outboxes and redirects, 90 s, seed 103 | Kills, reboots, disk losses, cuts, clock steps | 2,798 | 220; 20 | 0 |
| The same with `--overlap`, 130 s, seed 104 | All of that mode | 2,433 | 446; 23 | 0 |
| Two guests, 100 s, seed 106 | Kills, reboots, disk losses, cuts | 4,594 | | 0. The slowest first packet of a join took 0.68 s. |
| Guests and four scouts, 120 s, seed 107 | All | 13,097 | | One command took 164 ms on a route of two hops, at a load average of 116. It was not traced. |
| Outboxes, 70 s, seed 108 | Read errors, full disks, wipes | 1,768 | 320; 186 | **3 `outbox.duplicate`** |
| Two posts, 130 s, seed 105 | Kills, reboots, disk losses, cuts, full disks | 4,674 | 483; 120 | 0 |
| The same with `--overlap`, 150 s, seed 109 | The same | 6,502 | 680; 123 | 0 |
| Two posts and two guests, 150 s, seed 110 | Kills, reboots, disk losses, clock steps | 4,531 | 672; 228 | **11 `outbox.not_offered_again`** |
| Outboxes, 50 s, seed 111 | Clock steps and wipes | 1,434 | 174; 104 | **6 `outbox.not_offered_again`** |
| After both fixes, 90 s, seed 108 | Read errors, clock steps, wipes, kills | 3,439 | 684; 328 | 0 |
| Eight scouts, 80 s, seed 113 | Kills, reboots, pauses, disk losses | 4,196 | 94; 69 | 0 |

The two bugs are [a read error that repeated a kept file](bugs/read-error-repeats-kept-file.md) and [a clock step that deleted kept files](bugs/clock-step-deletes-kept-files.md).
In the last run, missed commands rose with the route's length, from 1.5% at two hops to 18% at five. That needs an idle host before it counts.

The short form in CI has the reboots, the marks and the redirect. It has no outboxes, scouts, guests or second post, which have too few runs to show that they pass reliably.

## Tracing the record of 64 daemons

07dc61c, seed 9004, Wi-Fi links, 167 faults in 140 s, on an otherwise idle host. No confirmed message or file was lost, and **the record fails** on 4,326 late packets and on timing.
An independent tester (a model) traced it from the data, and reduced each cause to a simulated case.

**The host is not the cause.** Its CPUs were at least 69% idle in ten samples. The radio and the satellite share the emulator's thread with the mesh, and during the episodes that were examined, commands took their usual
16 to 30 ms and 302 ms on them. Only 1 of 682 commands missed on the radio alone, against 2,324 of 21,290 on the mesh alone.

| Violations | Where | Cause |
| --- | --- | --- |
| 1,944 late voice packets | 1,927 while one end's LTE was stalled, which happens every 8 s | WRONG134. The mesh was the only fast link, and the sender's queue on it was long. |
| 231 late commands | 198 from pilots to their drones, 25 to guests, 8 from the post | WRONG133 and MISS85. A pilot's commands share its queue on the mesh with its upload. |
| 17 late positions and video packets | Each beside a stalled or cut LTE link | Probably WRONG134. They were not traced singly. |
| 34 gaps, and 32 missed ratios | Pairs with only the mesh: guests, pilots, and nodes whose other links were cut. Also three nodes on an overloaded LTE link. | MISS84 and MISS85. The overloads were not traced. |
| 138 blackouts of group traffic | 101 of one vehicle's voice, which also uploaded | MISS86 |
| 3 blackouts, and 3 `P1.slow_path` | The post had only its satellite. | HANG102 |
| 15 other blackouts, and 3 `P4.suppressed` | Guests, relayed nodes, and listeners without LTE | By their links and times, MISS84 and MISS85 |
| 2 `P3.stalled` | One vehicle, behind a foreign queue and then behind a relay | Not traced |
| 1 `P1.unreported` | A pilot's status, 0.45 s after its drone's restart, and under 0.25 s before the first delivery | The check counts the losses while the drone was stopped. It was left as it is. |
| 2,134 late packets, 99 blackouts, 25 `P4.suppressed`, 4 `P3.stalled`, 1 `P1.unreported` | Scouts | Their routes start in the post's queue. They were traced separately. |

[All but HANG102 have one root](bugs/uploads-saturate-wifi.md): the fleet's own uploads keep the mesh saturated.

## A second reading of the excuses

Four checks had been loosened for the manual's exceptions. With the three changes below, the record of 64 daemons has no further violation.

| Excuse | Verdict |
| --- | --- |
| An early or overdue expiry with `lifetime_unverified`, after any reboot of the sender | Too wide for an early expiry, which needs a wrong wall clock, so the check now requires a step of one too. Requiring it for an overdue message was wrong, as a real record showed: a rebooted sender must keep the message until its peer confirms the time. |
| `Kestrel-Gap-Unverified` in place of `Kestrel-Gap` after a rollback with a reboot | As strict as the brief, which allows the loss of a sender's disk. Rollbacks had no such check before. |
| No check of gaps and expired counts in uploads to the role | Unnecessary, because the check already skips messages that another post delivered. It applies again. |
| No stall of an upload to the role during any fault of a running post | Too wide. A reload or a clock step no longer excuses one. |

Two excuses are still wider than the requirements. Any node's stop excuses 500 ms of missed commands on every route, because the record does not show which relays a route used. After a pair's first reboot or disk
loss, no `Kestrel-Possible-Repeat` is unexplained, so the audit would accept a daemon that marked every later message. It would still find each repeat.

## Groups over hops, the loss of a post, and power loss

| Addition | Decision | Shown to fail by |
| --- | --- | --- |
| One scout at each distance shares the groups, and the farthest talks. Each listener must get 97% of each talker's voice. | Routes are now computed from each sender of a group, and not only from the post. | Planted records, and 07dc61c: a scout three hops from two vehicles exchanged none of about 2,200 voice packets with each. |
| Guests share the groups too. | A revoked guest's own packets must stop at once. It may read others' for the 5 s that a revocation may take, because a shared key cannot change at once. | Planted records. Under the trees, a guest read voice for 0.1 to 1.0 s after six revocations. The pairwise design stopped when the sender knew. |
| The last post is destroyed with its inbox. | It happens after the last fault, so that the other flows keep their ends. The first post is stopped for 5 s before it, which moves the uploads to the victim. | Planted records. In two runs, all seven streams were at the victim, and resumed at the other post 5.4 to 7.6 s later, with 4 to 13 marked messages each. |
| `--power-loss` | The stores are on ext4 on loop devices, which are shut down without a flush of the journal. | Daemons whose `fsync` and `fdatasync` do nothing: 638 of 3,001 messages lost and 33 repeated, in 37 power losses. |

The real daemons of 07dc61c passed the same schedule, with 47 power losses and 3,065 messages on 7 nodes.

**The first control passed**, which looked like a power loss without effect. The lab replaces `LD_PRELOAD`, so the daemons had synced as usual. Mounting the image again also failed once with EIO,
probably because another process's mount namespace kept the old file system alive. Each power loss now mounts a copy of the image.

## The trees, the video focus and the fleet view on real daemons

An independent tester (a model) followed the manual on each feature as it was built. The host was overloaded throughout, so the missed ratios are inconclusive, and some late packets may be the host's.

| Record | Nodes, duration | Messages confirmed | Group voice missed, direct and relayed | Late packets | Other safety violations |
| --- | --- | --- | --- | --- | --- |
| 07dc61c, restarts and pauses | 12, 40 s | 3,633 | 0.1%, 29% | 0 | 0 |
| The trees before their landing, with cuts too | 13, 60 s | 4,776 | 0.7%, 2.2% | 2 | 0 |
| The same, all faults | 17, 120 s | 14,495 | 1.7%, 2.1% | 6 | 0 |
| 31adddd, `--overlap` | 10, 130 s | 10,180 | No listener over the limit | 0 | 0 |
| 31adddd, `--power-loss`, all other faults | 12, 130 s | 9,852 | One listener over the limit | 0 | 0 |
| b334f8d, all faults | 64, 60 s | 21,497 | 27%, 75% | 186 | 0 |
| 7599db6, the same, after uploads left airtime | 64, 60 s | 19,380 | 27%, 79% | 203 | 0 |
| 533c94a, all faults | 20, 120 s | 13,884 | 3.9%, 17% | 80 | **1 `outbox.duplicate`** ([WRONG137](bugs/role-file-repeats-at-returning-post.md)) |

**No record passed.** Those with disk losses also had marked repeats. The whole fleet [also fails in the simulator](bugs/uploads-saturate-wifi.md), so the host does not explain its two rows.
The last row's group voice is much worse than the third's. It has two more scouts, and guests in the groups, and was not traced. Of its late packets, 44 came in the first second after a drone had only a relay left, and 34 were commands to guests.

| Feature | What was tried | Found |
| --- | --- | --- |
| Groups on a chain of four hops | First packets, every class, 4 kB datagrams, restarts of each party, reloads, a removed peer, a pause, a slow hop | A restart cost at most 0.5 s, and the post's death nothing. The first 0.4 s of group commands to the farthest member were lost. |
| Video focus | Bad input, roles, expiry, and 98 random rounds of commands, cuts, restarts and wipes | Once, the earlier of two commands that were 0.4 s apart won after a partition. After the fix, 56 rounds passed. |
| Fallback, with FFmpeg in H.264 and H.265 | Bad rules, a fall and return of the rate, and restarts of encoders and daemons | The restart of either encoder froze the player. Both were fixed, and now cost at most 0.3 s. A restart of the daemon after one of the encoder still freezes it. |
| Fleet view | 27 random rounds of link failures, cameras, slow links, restarts and wipes | It matched within 4 s each time. A new stream showed 5 frames a second for 30, and an outage's start was too early. Their fixes were not tested again. |
| Allowances | By hand: a reload, a download beside a mesh and without it, a crash, and a raised limit | A limit of 3 MB stopped the peer at 3.12 MB, and held after the crash. `kestrel send` called the peer unreachable, and now also names the allowance. |

Other findings: [a talker's positions stop on its radio](bugs/voice-starves-positions-on-radio.md), and five failovers to the satellite stopped voice for 1.7 to 1.8 s, which matches the hold of HANG93.
Three blackouts were seen once each, and three simulated scenarios did not reproduce them: voice to a vehicle that uploads on its satellite stopped twice for 4 s, and commands stopped for 5 s after a delay step.

The audit had three errors of its own. It expected a guest to join a scout whose relays were stopped, and two revoked guests to learn of each other's revocation. It also counted the 503 that a waiting reader gets when the daemons stop.

### Tests that their authors changed

| Test | Verdict of the second reader |
| --- | --- |
| The tests of group keys, nonces, formats and `MovesAMemberToUnicastAndBack` | As strict as those that they replace |
| `GroupTrafficReachesMembersWithoutConnections`, the two tests of replays, and `VoiceCrossesFiveHopsOfNodesThatAreNoMembers` | Weaker, because each ignores the loss of a stream's first packets. The first now checks the first `default` packets, but not the first commands. |
| `CapacityAllocatorTest.CountsElasticTrafficToOtherNodes` | As strict, by reading. No mutation was run. |

## Five records on reserved CPUs

An independent tester (a model) recorded the default fleet of 64 daemons as the code changed: 140 s and 167 faults each, on 12 reserved CPUs that were 29 to 46% idle on average.
Each has its own seed, so the columns differ by chance too. The daemons of the first had no real-time priority. **No record passed.** None lost a confirmed message or file, or repeated one without a mark.

| Code, seed | e72022e, 9101 | 0f9a235, 9106 | de7ac70, 9108 | 0527180, 9109 | 9e82263, 9110 |
| --- | --- | --- | --- | --- | --- |
| Messages confirmed | 51,303 | 53,664 | 47,946 | 45,839 | 50,960 |
| Late packets | 1,760 | 1,269 | 1,459 | 1,019 | 521 |
| Blackouts | 1,202 | 983 | 1,195 | 945 | 1,091 |
| Gaps of commands over 500 ms | 36 | 45 | 48 | 39 | 43 |
| Commands missed on a fast link | 1.9% | 1.1% | 1.4% | 1.3% | 1.1% |
| The same with only the mesh | 9.2% | 5.7% | 6.4% | 7.0% | 4.7% |
| Commands missed on a route | 78% | 73% | 76% | 81% | 73% |
| Group voice missed on a fast link | 32% | 16% | 21% | 22% | 20% |

A sixth record, of 90111ad without real-time priority, had 919 late packets and misses like the first's.

- **Most misses have one cause:** [routes fill the mesh](bugs/routes-fill-the-audited-mesh.md). The simulator shows the same failures, so the host does not explain them.
- **Most late packets** are the post's voice to a vehicle whose LTE has stalled, up to 800 ms old. The mesh is alive but the post's queue on it is long (WRONG133). The last record has 402 of them, and 67 commands to scouts (WRONG125).
- Commands and voice that were sent as a node lost all direct links arrived 0.5 s old, over the route that was then found. That was fixed before the last record.
- In the last record, a revocation during the post's death took up to 11.7 s to take effect. One `kestrel send` failed for lack of a daemon, although it had started 1.1 s before that daemon's kill. It was not traced, and the CPUs were briefly saturated in that run.

Longer records of small fleets, on shared CPUs, found what 140 s cannot:

| Record | Found | State |
| --- | --- | --- |
| 12 daemons, 20 minutes, 91,037 messages | [Groups ignore a revocation after 64 exclusions](bugs/revocation-ignored-after-many-removals.md): 2,493 packets | The first fix left 391 packets in 121 revocations, and the second 2 |
| `--overlap`, 7 daemons, 7 minutes | A read error while a peer joined aborted the daemon | Fixed |
| 12 daemons, 121 revocations in 330 s | A guest's packet overtook three that waited for a look-up | Fixed by reading. A case on real daemons did not reproduce it in 60 trials. |
| The same after those fixes | [A restored sender reorders its uploads to the role](bugs/role-restored-sender-reorders.md) | WRONG141 |

The 2 packets were a revoked guest's positions, which a member delivered in the first 1.1 s after its own partition had ended, when its status already showed the revocation. That has no case.

The audit had one error. It expected a joining guest to exchange packets with another guest that was revoked at the time.
Checking 12 joined copies of the first record, about as much as 30 minutes give, took 310 s of CPU time and 1.3 GB of disk.

### Second readings

| Item | Verdict |
| --- | --- |
| The closing of LOSS38 | Too wide: [messages expired behind foreign TCP](bugs/uploads-expire-behind-foreign-tcp.md). None expired behind a policer. |
| The engine's checker judges a link by its lowest rate since 1 s before a packet | Accepted. With no look-back, and a window that ends 80 ms after the packet, `ChangingLinkTest` fails on the same 7 of 1,000 seeds. |
| [A long path cannot be told from a queue](bugs/long-path-or-own-queue.md) | Accepted for one UDP link at or below the probe's own load, about 32 kbit/s. The claim of 64 kbit/s was refused, and the counter had to include the margin of the write. |

The steps of the first guide and of the membership page worked in network namespaces: a post, a drone behind NAT, two joins and a revocation. Five unclear points were reported.
The package and systemd were not part of that test.

## After the airtime changes

[Results](../docs/results.md#audit) has three runs of 7270a94, beside one of 0.3.0. The run of 0.3.0 shared its cores with builds at idle priority, and the others had their own, so the gain in timing is overstated by an unknown amount.
Under the same load as 0.3.0, and before the rules against late packets, seed 7301 had 1 late packet, 35% of the relayed commands missed and 579 blackouts. So most of the gain is the code's.

- The simulator, with this load and no faults, misses 5% of the relayed commands. Real daemons under faults miss a third. The difference was not traced.
- In that earlier run, the post's group voice stopped for 1 to 2.7 s about every 10 s, at direct neighbors too and often with no fault nearby. It was the largest group of blackouts, 171 of 579, and the scouts' positions had about 150.
- The 56 late packets of seeds 8202 and 8203 are 45 of voice, 9 commands of the post, up to 456 ms old, and 2 positions.
- Video lost about 8 points, because it yields to relayed commands.
- One upload to the role waited 41 s after its post was destroyed.

A fleet of 15 with `--power-loss`, for 100 s with four power losses, lost none of 15,895 confirmed messages (c0579ad).

## Exceptions to the requirements

The requirements allow a fade longer than the deadline, a partition longer than the lifetime, a link's capacity, data already sent when a rate
falls, and the loss of a sender's disk. These go beyond them:

| Exception | What forces it |
| --- | --- |
| A message repeats, marked, after the receiver loses its disk. | The only record of the acknowledgement is destroyed. A `DELETE` that waited for the sender would avoid it, and would block in a partition. So it is a trade-off, and not physics. |
| A wiped node with an old roster accepts a revoked peer until it gets the new one. | It has no record of the revocation. It could wait for another peer, and would then refuse a pilot who is its only contact. A trade-off. |
| A round trip over 450 ms with no slower link counts as slow, and an age on an asymmetric slow link can exceed `max_deadline_ms`. | Without synchronized clocks, asymmetry cannot be told from a clock offset. |
| A stream whose keyframes cannot meet `deadline_ms` gets a longer deadline. | The keyframe's size over the link's rate. A keyframe that is late because the capacity was misjudged is not forced. |
| P2 assumes a drift of at most 200 ppm, and delivery within 3 ms of the last check. | Some drift bound is necessary, and a process can be descheduled between its check and its write. |
| Commands pause for at least 320 ms when the only link becomes slower. | A longer delay looks like a queue until time passes. Some wait is forced; its length is a choice. |
| A packet can be late when a radio is far slower than its `rate_kbit`, or when urgent classes for several peers overload a link. | Nothing. Discarding would keep P2. |
| P1 fails on a lone radio with larger commands, half-duplex slots or short fades. | Partly. [The envelope](../docs/promises.md#the-envelope-of-p1) gives the bounds of fades and capacity, and the misses exceed them. |
| Traffic to other peers on the only link costs commands. | Nothing, beyond one frame's transmission time. |
| In a loaded fleet under faults, commands miss on the only fast link, and packets are delivered late. | Nothing forces the late ones, or the misses behind the fleet's own lower classes. |
| A flow stops for seconds on a link that delivers. | Nothing. |
