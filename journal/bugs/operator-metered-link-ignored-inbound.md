# A peer fills a node's metered link

Found by an independent tester (a model). A vehicle had LTE and a metered satellite, both to the post's one address. Its 8 MiB upload put 21 kB
on the satellite, and the same file from the post 1.3 MB.

**Cause.** Every decision read the local link's setting, and no record told the peer. The post has one link for both paths, so no setting there marks one.

**Fix.** An extension tells the peer which of its paths end on a metered link. [allowances.md](../allowances.md) has the design. With real daemons, a download of 8 MiB now puts 4 kB on the satellite. The six scenarios with
metered links, in which both ends have the setting, gave the same results within their intervals on 20 new seeds each, except 0.1 point or less of wire efficiency in one.

**An earlier attempt, not merged.** The record of live paths carried a second mask, of the sender's metered paths, and the receiver marked the reverse path of each.
Elastic traffic, the price for voice, positions and video, spare parity, trains and acknowledgements treated that as a local metered link. So did a route's
metered flag, or a route through the same link would outrank the direct path. Commands' copies, the probes of an active or failed path and the search for routes
ignored it. Idle pings slowed to 25 s only beside an unmetered path that was at least as quick.

The file then put 5.6 kB on the satellite, and 11 cases of fixed bugs on metered links and reloads passed. `RandomFaultTest` failed 7 of about 1,900 seeds, with the change and without it.
With it, one was seed 18 of the regular tests: five commands arrived late, just after their sender was paused. That was not traced. The change overlapped others
to the same files, and there was no time to merge and review it.

**Test.** The case `operator-metered-link-ignored-inbound`, and `PeerMeteredTest`.
