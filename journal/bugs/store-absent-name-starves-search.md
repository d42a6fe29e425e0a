# One absent peer starved the search for another

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** Beside a name that never came, a file never reached a peer five hops away, and a spare's message
expired in 3 of 4 runs. The first version of [the demand](../peer-demand.md) brought this in, and no release had it.

**Cause.** Old look-ups share one rate of searches. Those that began together stay in phase, so the same one took each
turn.

**Fix.** The turn goes to the look-up that has waited longest. One whose data may expire also
searches in each quarter of the message lifetime, so that the wait does not grow with the number of absent peers.

**Tests.** `DemandTest.AbsentNamesDoNotStarveTheSearchForAnother`. Cases: `store-absent-name-starves-search`,
`store-absent-peer-starves-search-for-spare`.
