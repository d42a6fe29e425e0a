# A listener lost a talker's voice on a detour through a gateway

**Found by** a reviewer (a model). After one node of a mesh of 60 ms came nearer, a listener got no voice for 15 s. In the simulator the worst pair had 0.86 of its packets as the mean of
20 seeds, and 0.44 in the worst.

**Cause.** The talker chose the nearer node as its gateway, from its own delays alone. The two hops took twice as long as the direct path. That path was fast, so the listener
held the repeats to `deadline_ms`, which it could not prove over two hops. Nothing told the talker. The group pacer, which was suspected, had no part in it.

**Fix.** A listener with a late repeat pings its fast paths from the origin. If one answers, its subscription asks for the origin's own copies, until no repeat has been late for 10 s.
The worst pair now has 0.995, and 0.988 in the worst seed.

It asks only if the repeat would have met an extended deadline, or if the two hops are a detour. Behind one hub both ways share the talker's uplink, and a copy for each listener would lengthen the queue that made the repeat late.

**Attempt.** Without the test for a detour, jitter that the references lacked still cost 8% of the worst pair.

**Cost.** One flag of the subscription. The talker sends a copy to such a listener beside the one to the gateway.

**Test.** `GroupRepeatTest.AListenerGetsItsOwnCopiesIfTheDetourIsTooLong` (0 of 1,000 packets before).
