# A talker's positions stopped on its radio (MISS88)

**Open in part. Found by** an independent tester (a model), on real daemons: a vehicle that had only its radio for 20 s delivered most of its voice, and none of its positions.
[An earlier record](../audit.md#blackouts-and-late-packets-under-the-new-rate-control) had shown the same, without a reproducer.

**Cause.** Voice goes before positions, and one channel with its repairs fills a radio of 64 kbit/s at 30% loss. The requirements ask that positions hold under overload, and be at most 15 s old at a post.
One position each second needs under 2 kbit/s.

**Change.** On a link that has a rate, waiting positions go before waiting voice while they have had less than 5% of it in about the last 2 s. In the simulator:

| The case, with | Seeds | Positions on time | Longest gap, mean | Voice on time |
| --- | --- | --- | --- | --- |
| Strict priority | 16 | 6% | 21.1 s | 61.3% |
| A share of 2% | 12 | 24% | 12.6 s | 61.9% |
| A share of 5% | 16, new | 98% | 1.8 s | 61.3% |
| The same, and ten positions a second | 16 | 8% | 19.2 s | 60.7% |

With only the unicast voice, which fits the radio, its p99 rose by 1 to 4 ms of about 220, and its share on time did not change measurably.

**What is left.** Positions that need more than the share queue up to their deadline. Each takes two frames, and it expires while its second frame waits for the share. Longer turns would complete some, but would delay
voice by 200 ms also on a radio that is not full. The sender should instead skip the packets that its share cannot complete, and it does not know that rate.

**Tests.** `LinkSchedulerTest.PositionsKeepTheirShareBesideVoiceThatFillsTheLink`, and the case `radio-voice-starves-positions`. The case `radio-voice-starves-frequent-positions` shows what is left.
