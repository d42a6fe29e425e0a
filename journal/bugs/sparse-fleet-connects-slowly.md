# Two nodes of a sparse fleet connect slowly

**Found** by `RandomFleetTest`, on seeds 204 and 321 of 400, after [the airtime changes](../airtime.md#results). It had passed 600 seeds before them, so this is a regression. It is open. On the final code, 2 of 1,000 further seeds fail too: 30404, and 30963, in which two neighbors among four nodes exchange no command.

**Cause.** It was not traced to a line. In one seed a backlog finds no route through a post, and in the other a route of eight hops never answers. A first version of the ping limit failed 3% of the seeds, which was fixed.

**Test.** `tests/cases/sparse-fleet-connects-slowly.sh`, expected to fail.
