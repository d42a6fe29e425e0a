# A command overtook the fragmented command before it

**Found by** an independent tester (a model): about half of 100 pairs of a 2,000-byte and a 23-byte command arrived
swapped on an idle link.

**Cause.** A fragment after the first has no ports, so the commands' filter leaves it in the TUN queue, and the next
command bypassed it.

**Fix.** Commands keep the queue's order unless it holds more than one batch; see
[ref2-commands-reordered-at-start.md](ref2-commands-reordered-at-start.md). Selecting every fragment was rejected,
because fragmented video would then fill the commands' own queue.

**Left.** Behind more than 512 queued packets, a command still overtakes a fragmented one.

**Test.** `TunQueueTest.CommandDoesNotOvertakeAFragmentedOne`. The tester's script now gets 200 of 200 in order.
