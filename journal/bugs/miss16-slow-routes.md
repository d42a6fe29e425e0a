# Commands stayed on a 300 ms route although one of 21 to 31 ms existed

**Found by** an independent tester (a model).

**Cause.** Two usable routes ended the search, however slow. A relay with any hop to the target, such as a satellite, did not pass a query to a second relay.

**Fix.** Only routes that are fast for the traffic end the search, and a new one can displace the costliest of six slow ones. A relay whose own hop costs 100 ms or more
also asks its quicker neighbors.

Video also stayed with a post that had only a radio; [the standby's selection](wrong32-standby-flaps.md) now asks whether a post can carry the class.

**Cost.** A peer that only slow routes reach is searched for every 2 s while it has real-time traffic, as one with only a direct satellite already was.

**Tests.** `RouteSearchTest.KeepsSearchingWhileItsRoutesAreSlow`, `RouteSearchTest.FindsTwoRelaysAlthoughEachHasASlowHopToTheTarget`, `UnequalStandbyTest`.
