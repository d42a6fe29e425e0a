# A lone route with 2% of loss missed 2% of its commands

**Found by** an independent tester (a model), in [the airtime changes](../airtime.md).

**Cause.** A route with under 3% of loss got one transmission, which is enough only beside a second route, or where the radios retry.

**Fix.** A lone route that has lost frames gets two transmissions. The case then missed 0 of 700.

**Cost.** The first loss on a new route can still miss a command. A build that repeated on every lone route missed a point more of the scouts' commands on a full mesh, on seven seeds.

**Test.** `MeshAirtimeTest.ALoneRouteWithSomeLossRepeatsItsCommands`.
