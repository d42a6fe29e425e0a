# A route discards most commands after the jitter of a mesh rises

**Open. Found by** the author of [the hops' delays](../hop-delays.md#what-remains). A post commands six drones through one relay, on an idle,
lossless mesh of 20 ms. The table has the commands on time from 7 s after the rise (simulated, one seed).

| Jitter, ms | All pairs | Worst pair |
| --- | --- | --- |
| 1 | 100% | 100% |
| Rises to 15 | 78% | 71% |
| Rises to 30 | 7% | 3% |
| Rises to 45 | 0.3% | 0% |
| 30 from the start | 89% | 81% |
| Rises to 30, with one drone | 89% | 89% |

**Cause,** according to that entry: on a mesh of six or more nodes, a rise of the jitter does not extend a route's deadline. These runs were not
traced. The last two rows lose what MISS29 describes. No fix was attempted.

**Test.** The case `relay-jitter-rise-discards-commands`, which fails on three of three seeds.
