# Confirmed messages expired when several nodes filled one medium

**Found** in a simulation, while testing [LOSS20](loss20-jitter-rise.md). Eight nodes that uploaded over one 8 Mbit/s mesh as fast as their daemons
confirmed lost 1,811 of 6,985 messages to expiry, and real daemons 1,470 of 6,584.

**Causes.**

1. Each node admitted 300 s of its present share, and shares changed by more than the factor of two that this allows.
2. The largest sender reads its contention as 0, so after each reduction it returned to 60% of the link at once. Others stayed at 1 kB/s for minutes.
3. A node that had been alone held 300 s of the whole medium when the others began.
4. The simulator's clients did not wait for the first rate, as the daemon's do. Without that, 433 messages expired.

**Fix, in part.** The engine tells the store when its paths are contended, and the store then admits a sixteenth of the lifetime. It remembers lasting contention
for 10 minutes, because a sender cannot see those that it starves. Causes 2 and 3 remain.

**Attempts.** Simulated means of 4 to 24 seeds.

| Attempt | Result |
| --- | --- |
| Slow recovery on every path | Jain index from 0.36 to 0.82, but 13% less bulk on the `carriers` family. |
| Slow recovery from a transfer's start | `relay-one-hop` missed its goodput in one seed, and `mesh-many-uploads` lost 6%. |
| Smaller reductions for every small share | With slow recovery, a Jain index of 0.93, but still 48 expiries. |
| Admission alone | 101 expiries in 800 s, and 691 when seven nodes join one. |
| A queue target that is 3 ms higher for urgent senders | No gain. |
| Urgency from the outbox's expiry timer | The timer outlives its message, so every sender became urgent after 10 minutes. |

**Cost.** Beside other senders, and on some thin lone links, 429 comes at 37 s of backlog instead of 300 s.

**Still open.** In uploads that outlast the lifetime, a starved sender's backlog expires, as the case `long-uploads-expire` shows. A change of `ElasticPacer` was
tried and is not merged: after 60 s of backlog, a sender whose reductions mostly come below 80% of the bandwidth waits 8 clear rounds before a fast recovery, unless
its backlog needs over half of the time until its oldest message expires. An earlier form of it had no expiry in that case on 8 seeds, and a few on a 2 Mbit/s mesh.

**Tests.** `BulkContentionTest`, and the cases `shared-uploads-expire` and `late-uploads-expire`.
