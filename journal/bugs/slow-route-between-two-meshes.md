# A route between two meshes that only cellular links join can take over 15 s

**Open. Found by** `RandomFleetTest`, in 2 of 1,002 seeds.

**How it shows.** Unicast between a node in one mesh and a node in another delivers nothing for 15 s. The route has at
least one cellular hop through the post, and one or more mesh hops. Seeds 7109, 20372 and 20858 showed it, with
`KESTREL_FIRST_SEED` and `KESTREL_SEED_COUNT=1`.

**Cause.** Not traced, so it is also unknown whether the route is found later. A relay passes each route query to only two
neighbors in turn, which may be the reason.

**Test.** The case `slow-route-between-two-meshes` runs those seeds, so an unrelated change of timing can hide the bug.
They pass since the airtime changes, which is no evidence of a fix: [other seeds](sparse-fleet-connects-slowly.md) fail in the same way.
