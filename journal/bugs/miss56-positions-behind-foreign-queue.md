# Multicast positions were dropped behind another program's queue

**Found** in the simulator, as a cost of the [group pacer](hang49-multicast-overloads-slow-mesh.md). Behind a TCP queue of 480 ms, 0.6 of the unicast copies arrived, where version 0.1 delivered 0.98.

**Cause.** The pacer accepted only a delay that was steady, or that returned after it had drained. A deep TCP queue does neither, and each member's path has adopted a different part of it.

**Change.** `ForeignQueueDetector` accepts any queue whose mean does not fall while the senders yield. On 16 seeds, the case rose from 0.56, and 0.34 in the worst, to 0.82 and 0.72.

**Still open.** Group packets stop for a few seconds before each verdict, and the queue's growth needs several. Three or six times the accepted delay as the tolerance gained little.

**Test.** The case `network-multicast-positions-behind-deep-queue` shows what is open.
