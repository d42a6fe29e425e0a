# Metered links and allowances

## The problem

An independent tester (a model) could not control a bill. A link's counter fell from 41.8 MB to 1.5 kB at a restart, there was no cap, and a download of 40 MB put 12 MB on metered LTE beside
a healthy mesh, because [only the sender's setting counted](bugs/operator-metered-link-ignored-inbound.md). A post often has one link for all paths, so no setting there can mark one.

## Telling the peer

| Option, by analysis | Verdict |
| --- | --- |
| The [summary](node-summaries.md) | It reaches only posts, after up to 25 s, and names a link and not the peer's path. |
| Bits of each acknowledgement, as [before](fleet-state.md#an-allowance-binds-both-ends) | Its flags have filled their byte since, so each acknowledgement of a metered path would grow. |
| An extension with two masks of path ids, in each frame until one is acknowledged (chosen) | It costs 5 bytes for about a round trip after a change, and nothing between nodes without metered links. |

The peer then treats the path as if its own link were metered, a case that the scenarios already cover. Two decisions ignore the peer's setting: the probes of a failed path, which
do not reach the peer and so cost it nothing, and the search for routes. A route carries both facts of its hops, so its origin stops and no relay has to drop.

A spent path is removed after the deadline is computed. Otherwise the sender would extend video's deadline for a slow link that the receiver, which still sees the fast one, would not.
It does not count as reaching the peer for bulk, so messages for the role `post` can choose another post.

## Counting

The fleet's thread adds up the engine's counters at each sample, and the engine only gets a flag. The data plane so does no more work, and the allowance can be exceeded by about a second of traffic.

A vehicle's computer often has no clock battery. The file keeps the last date on which a period was counted, and a total is reset only when a reset day lies after that date. So neither a start in 1970 nor a
change of `reset_day` resets it. A clock that was wrong in the other direction has reset it already, so the previous period is kept, and is added back when the clock returns to it.
