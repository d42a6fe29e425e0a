# Multicast positions were dropped behind another program's queue

**Found** in the simulator, as a cost of the [group pacer](hang49-multicast-overloads-slow-mesh.md). Behind a TCP queue of 480 ms, 0.6 of the unicast copies arrived, where version 0.1 delivered 0.98.

**Cause.** The pacer accepted only a delay that was steady, or that returned after it had drained. A deep TCP queue does neither, and each member's path has adopted a different part of it.

**Change.** `ForeignQueueDetector` accepts any queue whose mean does not fall while the senders yield. On 16 seeds, the case rose from 0.56, and 0.34 in the worst, to 0.82 and 0.72.

**Still open.** Group packets stop for a few seconds before each verdict, and the queue's growth needs several. Three or six times the accepted delay as the tolerance gained little.

**Test.** The case `network-multicast-positions-behind-deep-queue` shows what is open.

**With [the trees](../group-tree.md),** which removed the pacer and its detector, the case is worse: 0.32 of the positions on 3 fresh seeds, against 0.58 just before. Without the talker it has 0.96, and the
same flows by unicast have 0.72, so the probable cause is that the airtime budget takes the queue for that of the voice. Direct copies in place of the star's two hops gave 0.44, and were not kept.
