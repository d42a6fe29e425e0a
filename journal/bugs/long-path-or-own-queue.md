# A long path cannot be told from a queue at a very low rate

This is the argument for closing a part of WRONG10, WRONG38 and WRONG59 as a limit. Its scope is at the end.

## Two histories

Two nodes have one UDP link, and one sends commands at 50 Hz. Let frame *i* of a direction be sent at *s(i)* with *b(i)* bytes.

- **A.** The link has 2 Mbit/s. Its delay is 10 ms before a time *T*, and 300 ms after it. Frame *i* leaves the transmitter at *f(i)*, and arrives at *f(i)* + 300 ms.
- **B.** The link's delay stays 10 ms, and it has a FIFO of 1 s. After *T*, its rate while it transmits frame *i* is *b(i)* / (*g(i)* − max(*s(i)*, *g(i − 1)*)), where *g(i)* = *f(i)* + 290 ms.
  That rate is positive, since *f* increases. So frame *i* leaves at *g(i)*, and arrives at *f(i)* + 300 ms too.

By induction over the frames, both nodes receive the same bytes at the same times, so they send the same bytes at the same times. That holds for any protocol, whatever it probes and however long it waits:
each run of A defines one fixed rate trace B. Synchronized clocks do not help, because the ages are the same. With *T* = 0 the queue has stood since the path was created.

## They require different answers

- In A no link is fast. P1 requires that commands "arrive as fast as that link allows", at an age of 300 ms.
- In B the link is up, has a rate above 0 and a delay of 10 ms, and carries only Kestrel's frames. It is fast, so P2 forbids a command older than 80 ms.

So every protocol either delivers late in B, or delivers nothing for ever in A.

## What Kestrel assumes

B's rate is the sender's own load, or less. During a delay probe that is under 32 kbit/s, and for the first frame of a step about 2 kbit/s.
Kestrel decides for A by assuming that [a UDP link carries at least 64 kbit/s](../verified-delay.md) while it is measured. Any lower bound has such a B below it, and makes every real rise take longer to verify.

## What the node says

The receiver knows an upper bound on each packet's age, from causality alone. A delivered packet whose bound exceeds `deadline_ms` is counted in `age_unverified_packets`, for its class and its peer.
The status of P2 states the total and says what it depends on, and the metric is `age_unverified_packets_total`. In A and B that is every command after *T*. A packet that is not counted is proven to be within `deadline_ms`.

## Scope

The limit covers late packets after a link's rate was below 64 kbit/s while a longer delay was being measured: at the path's start (of WRONG10), or later, as in the dips of a cellular uplink (of WRONG38, and of WRONG59 for group voice).

It does **not** cover a link that always has 64 kbit/s or more, or the queue of other nodes (WRONG8). The nodes could tell those apart by falling silent, so a late packet there is a bug.

**Test.** `UnverifiedAgeTest` runs both histories with real engines, for *T* = 0 and 5 s. It checks that all frames and deliveries are identical, that the checker finds late commands only in B, and that each of them is counted.
