# A long path cannot be told from a queue at a very low rate

This argument closes a part of WRONG10 and WRONG38 as a limit. An independent tester (a model) checked it, and narrowed it to the scope at the end.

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

The receiver knows an upper bound on each packet's age, from causality alone. A delivered packet whose bound, with the 3 ms for its write, exceeds `deadline_ms` is counted in `age_unverified_packets`, for its class and its peer.
The status of P2 states the total and says what it depends on, and the metric is `age_unverified_packets_total`. In A and B that is every command after *T*. A unicast packet that is not counted is proven to be within `deadline_ms`. No test shows the same for a forwarded group packet.

## Scope

The limit covers late packets on one UDP link whose rate was at or below Kestrel's own load while a delay was being measured, so under about 32 kbit/s. That includes a queue that has stood at such a rate since the path's start.
It ends when the first frame arrives sooner.

It does **not** cover these, where a late packet is a bug:

- Rates above 32 kbit/s. A probe drains that queue, and 64 kbit/s is a chosen constant.
- The queue of other nodes (WRONG8).
- Serial links, relayed routes and forwarded group packets.

**Test.** `UnverifiedAgeTest` runs both histories with real engines, for *T* = 0 and 5 s. It checks that all frames and deliveries are identical, that the checker finds late commands only in B, and that each of them is counted.
