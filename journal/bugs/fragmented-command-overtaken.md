# A command overtook the fragmented command before it

**Found by** an independent tester (a model): about half of 100 pairs of a 2,000-byte and a 23-byte command arrived
swapped on an idle link.

**Cause.** A fragment after the first has no ports, so the commands' filter leaves it in the TUN queue, and the next
command bypassed it.

**Fix.** Commands keep the queue's order unless it holds more than one batch; see
[ref2-commands-reordered-at-start.md](ref2-commands-reordered-at-start.md). Selecting every fragment was rejected,
because fragmented video would then fill the commands' own queue.

**In a flood.** Behind more than 512 queued packets, a command still overtook a fragmented one. After a first fragment,
the next command of that flow now waits until the queue has reached the time at which it was read, by which the sender had written every
fragment. Other flows still bypass the queue. Releasing it when the queue reaches the first fragment's copy was considered,
and is wrong when a batch ends between the fragments. The filter also did not parse IPv6's fragment header, so it saw
no part of such a datagram. The first version compared the command's ingress time, which is only a lower bound: a reviewer (a model) still saw
25 of 60 overtaken, because a command that enters during a batch is dated to its start (`CommandThatEntersDuringABatchDoesNotOvertakeAFragmentedOne`).

**Test.** `TunQueueTest.CommandDoesNotOvertakeAFragmentedOne` and `OnlyCommandsOfOtherFlowsOvertakeAFragmentedOneInAFlood`. The tester's script now gets 200 of 200 in order.
