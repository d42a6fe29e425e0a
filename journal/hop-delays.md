# The hops verify a route's delay

Figures are from the simulator unless they say otherwise.

## Problem

An independent tester (a model) recorded 64 real daemons on one Wi-Fi channel under faults. Eight nodes were two to five hops from the post. They received about 2,000 commands late, the oldest after 1.4 s ([WRONG125](bugs/campaign-late-commands.md)).
The judgement was right: five idle hops took 27 ms, and the checker had counted only relays that were running.

The same fleet in the simulator had 29 late commands in the three seconds after one restart of the post. Printing the receiver's inbound paths at each late delivery, there and in drawn campaigns, showed or suggested these causes:

| Cause | Why the route's ends could not see it |
| --- | --- |
| The post's own queue on the mesh stood at 0.3 to 3.6 s, and each new route was first measured behind it. | A hop reported its queue, but that corrected only a route's first sample and its jitter. The clock bounds kept the queue, and a round trip over 470 ms extends the deadline by itself. |
| A route's delay probe verified other traffic's queue. | It holds back only the origin's frames. |
| One command took 352 ms, probably through the relay's satellite while its LTE worked. | The route really was slow. |
| Each hop counted short queues as jitter, and five such hops made a route slow. | No hop was wrong by more than a few milliseconds. |

## Design

Each hop adds two numbers to a frame: its verified delay plus jitter, and by how much the frame exceeded that. The excess has a sign, so any single frame gives the destination the route's
verified raw delay. The route needs no estimator, confirmation or probe of its own for that. A hop asks for a delay probe when it delays every relayed real-time frame beyond the repair window.

- A hop's delay is that of the quickest live direct path from its neighbor, whichever path the frame took.
- The sum of the delays also bounds the route's round trip, where the ends have seen only queued frames.
- Jitter counts only once it has lasted. On a mesh of many nodes, only as much counts as the link's calmest path has shown.

The clock bounds stay as the two ends measure them. Subtracting the hops' queues from them would be valid, but a faulty relay could then widen the causal test, also on direct paths. As built, a relay can achieve nothing that delaying frames would not.

## Results

| Late commands | Before | Hops' sums | With the jitter of the calmest path |
| --- | --- | --- | --- |
| The recorded fleet, one restart, one seed | 29 | 1 | 0 |
| Ten campaigns without groups, with video and uploads | 43 | not run | 1, by 1 ms |

Commands on time in those campaigns were 96.9% before and 97.4% after. Twenty scenarios with relays showed no change of any class on four seeds. A relayed frame is two to four bytes longer.

## What remains

- A real rise of the jitter on a mesh of six or more nodes does not extend a route's deadline. The route then discards the commands that take longer than about 70 ms.
- A route is as safe as the [rule for one hop](deadline-rule.md). A hop that takes a queue for its delay passes the error on.
