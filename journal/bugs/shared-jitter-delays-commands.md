# Several uploads on one jittery medium delayed commands

**Found** in a simulation, while testing [LOSS20](loss20-jitter-rise.md). With eight uploads on an 8 Mbit/s mesh with 15 ms of jitter, 69% of the commands arrived in time. Version 0.1 delivered 90% (MISS30).

**Causes.** The commands have 20 ms to spare, and the queue reached 40 to 120 ms.

1. A queue shorter than the jitter is invisible. Each sender took the others' pause for an idle path and grew by up to 25% in a round, and the overshoots added up.
2. The senders measured their jitter again from the differences of samples, which also hold the others' queue. The estimate only rises, and reached 22 to 29 ms.
3. The commands' own path took the others' queue for a backlog of its small frames. Its bandwidth estimate fell to 70 kbit/s, so it sent fewer copies, and then could never measure more.

**Fix.** The node whose commands suffer is the one that can see the sharing: `CommandDelayDetector` notices that their path is late while other peers' load is. It then asks the senders to yield. They grow by 3% in a round, send frames of 1 ms, allow nothing more for the jitter, and keep their estimate of it. A path with only small frames takes no upper bound from a delay that other peers' load explains.

Missed commands in 14 meshes of 2 to 8 Mbit/s with 2 to 8 senders, up to 20 ms of jitter and up to 30% loss: 13% before, 0.26% after. In the case itself, 31% before and 0.04% after, or 0.2% on the worst of 12 seeds.

**Failed attempts.**

- Forbidding only the fast growth of a recovery: from 71% to 67% on time.
- The true jitter, given to the senders by hand: 81%. The estimate was only a part of the fault.
- Letting each sender infer the sharing from a queue that its own bytes do not explain. It fixed the case, but a lone LTE link whose rate falls looks the same, and bulk of the `carriers` family fell by 38%.

**Cost.** On such meshes, bulk falls by up to 30%, and in the case it rises by 8%.

**A fourth cause.** A path whose first samples meet the others' queue keeps a jitter of up to 30 ms, and its sender then holds a queue of that length. A sender that is asked to yield now sends [trains of pings](bulk-starves-beside-video.md), and its rate control assumes no more jitter than they show. With 16 uploads on 6 Mbit/s, commands went from 94.6% to 99.79%, and in `shared-jitter-thin-mesh` from 98.2% to 99.88% (16 seeds). Bulk falls by 4 to 6%.

Accepting a whole range that the trains nearly explain let the queue grow by 9 ms, so a yielding sender accepts only their spread. The original case is at 99.77% against 99.88% before, probably because senders that underestimated the jitter now correct it.

**Left.** One run in three of either case is under 99.9%, down to 98.9%. The first queue comes before the request. A node that commands but receives none of the load sends no request.

**Tests.** The scenarios `mesh-jitter-uploads` (89% before) and `mesh-jitter-fleet-uploads`, and the case `shared-jitter-delays-commands`. The case `shared-jitter-thin-mesh` shows what is left.
