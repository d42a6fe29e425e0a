# A post did not find the nodes behind a metered gateway

**Found by** `RandomFleetTest`, in 2 of its first 150 seeds.

**How it showed.** A node two or more mesh hops behind a vehicle with metered LTE was unreachable from the post, and
from the rest of the fleet.

**Cause.** Such a node does not connect to the post while it is idle, and a post passed searches only to its mesh.

**Fix.** Only a node without a post asks a neighbor for its peers. A node that is asked so tells its post that it is a
gateway, and the post passes each search to up to twelve of those in turn. Passing it to every cellular peer would cost
metered bytes in a fleet in which all have LTE.

**Test.** `HiddenPeerTest.PostReachesADivisionBehindAMeteredGateway`.
