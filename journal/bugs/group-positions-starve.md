# A member gets no positions from one sender under overload (MISS89)

**Open. Found** when `GroupOverloadTest.CopiesOfPositionsLeaveRoomForCommands` failed after unrelated changes. It came with [the trees](../group-tree.md).

**Cause.** On a mesh without broadcasts, directed rounds served the children in one order and expired halfway, and the one session among them took the limited rate first.

| `network-multicast-positions-overload-slow-mesh`, 3 to 6 seeds | Worst listener | Oldest position |
| --- | --- | --- |
| Pairwise design | 34% | 2.6 s |
| Trees | 7% | 19 s |
| A random first child | 23% | 7.5 s |
| Sessions in place of directed frames on a limited link | 35% | 7.5 s |
| Both, with sessions for at most eight children (chosen) | 35% | 6.7 s |

Sessions for 20 children halved the positions of `network-multicast-sudden-overload`. With the chosen change, that case misses 99% of its commands on 4 of 12 seeds, against 1 of 12 some commits earlier.

**Still open.** Every listener now gets its share, but one pair can get nothing for the whole run. This was not traced.

**Test.** That engine test now checks every member. The case `network-multicast-positions-starve-a-pair` shows what is open.
