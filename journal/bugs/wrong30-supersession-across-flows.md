# A position replaced another flow's

**Found by** an independent tester (a model): after 1,100 short UDP flows, one of two ground stations got no positions.

**Cause.** Flows beyond the table's limit share one queue, and the key by which a report replaces an older one left out
the flow. A table for each class made the tester's case pass, but 97 position flows showed the same.

**Fix.** In the shared queue, the key includes the addresses and ports.

**Test.** `FlowIdentityTest.TrackReplacesNoneOfAnotherFlowInAFullTable`.
