# A reload reordered packets

**Found by** an independent tester (a model): a reload of a class's policy reordered a flow, and an unchanged reload
moved traffic off a standby post. A review found that a reload of the rules reordered a flow as well.

**Cause.** A new policy or class makes a new sender, whose packets overtook those that the old one still resent. The
reload also rebuilt the routes without their active peers.

**Fix.** A flow keeps its policy until it has nothing in flight, and routes keep their peers. When changed rules move a
flow to another class or priority, its new packets wait until the earlier ones are acknowledged or have expired.

**Cost.** That wait is a round trip, or longer under loss or a backlog, and real-time packets that it outlasts are
dropped.

**Tests.** `ClientTrafficTest.ReloadOfAPolicyKeepsAFlowInOrder`, `MeasuredStatusTest.ReloadKeepsTrafficOnTheStandby` and
`FlowIdentityTest.RuleThatMovesARunningFlowKeepsItsOrder`.
