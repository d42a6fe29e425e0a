# Relayed commands were lost after idle periods

**Found by** an independent tester (a model).

**An idle pair held a relay's radio.** 0 of 201 commands of another pair arrived, because the idle route's probes renewed its lease. Only data now renews one.
While another pair has the lease, idle pairs share 8 frames a second, so a few keep their routes for a later command and many cannot fill the radio.
Releasing idle routes was rejected, because the next lone command would expire during the search. Test: `RouteSearchTest.AnIdlePairLeavesTheRelaysRadioToAnother`.

**The first command after 85 s, one after an idle relay stopped, and 20 s after a hop's queue drained.** The tester's cases pass with the
[deadline rule](../../docs/promises.md#p2-never-late) and the checks of idle routes in [relays.md](../relays.md); they were not traced further. Tests in `RouteSearchTest`:
`DeliversALoneCommandOnAnIdleRoute`, `ReplacesAnIdleRouteWhoseRelayHasStopped`, `ResumesWhenTheQueueOfAMeteredHopHasDrained`.
