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
change of `reset_day` resets it. A clock that was wrong in the other direction has reset it already, so the previous period is kept, and is added back when the clock returns to it. *(Replaced: see below.)*

## Wrong dates

Adding the previous period back destroyed information: a host that boots with one old date [lost its total at each correction](bugs/operator-clock-set-back-resets-usage.md), and a
[first start in the future](bugs/operator-future-clock-stops-usage-reset.md) stopped the resets. The difficulty is that two histories have one shape. "January, February, January, February" is a clock that was a
month ahead followed by the true reset day, or a clock that was set back and corrected. The first must reset and the second must not.

| Option, by analysis | Fault |
| --- | --- |
| Never move the date back | One future date stops the resets. |
| Count from the first time that the clock showed this period | A boot at an old date adds up all months, and a clock that was a month ahead charges January to February. |
| Distrust any period that was entered backward | It fails for a clock that starts in the future at each boot. |
| Remember the last eight periods, and return to one only if the days add up (chosen) | A clock that was some days ahead within the month, and then boots in another month, loses the total. |

The days tell the two histories apart: if 20 days have passed in January since the clock showed 1 February, then today's 1 February is not that day. On a change of the period, `BillingAccount` therefore
returns to a remembered period if today can continue it, resets if a reset day lies after any date of the current total, and otherwise carries the total along. While a wrong date is shown, the total can be too
high or too low. It is exact again after the correction, in 300 random histories of 200 steps with fixed and random wrong dates.
