# Multicast bursts and alerts were shed on idle links

**Found by** an independent tester (a model). After 12 tracks to 12 members on idle LTE, nine members got no alert. Three members on an idle
50 Mbit/s mesh got 53%, 8% and 6% of `default` bursts. Version 0.1 delivered all.

**Cause.** The limit on unicast copies held the peak of a 200 ms average for 5 s as the demand, and compared it with a rate that starts at 2 Mbit/s.

**Fix.** Other than voice and video, copies may exceed the rate by 600 kB while the paths have no long queue, and urgent ones by twice that. Video and
`default` traffic to at most eight members are left to the members' own controllers.

Exempting positions to eight members too was tried first. Under a flood it cut the commands on time from 98.5% to 96 and 98% (simulator, two seeds).

**Cost.** Video for four members that does not fit a 10 Mbit/s mesh is shared among them: 5 to 10% of its frames are complete, where 16 to 18% were.

**Test.** `GroupDeliveryTest.BurstsReachEveryMemberOnIdleLinks`.
