# A talker's positions stopped on its radio (MISS88)

**Open. Found by** an independent tester (a model), on real daemons: a vehicle that had only its radio for 20 s delivered most of its voice, and none of its positions.
[An earlier record](../audit.md#blackouts-and-late-packets-under-the-new-rate-control) had shown the same, without a reproducer.

**Probable cause.** Voice goes before positions, and one channel with its repairs fills a radio of 64 kbit/s at 30% loss. The requirements ask that positions hold under overload, and be at most 15 s old at a post.
One position each second needs under 2 kbit/s.

**Test.** The case `radio-voice-starves-positions`.
