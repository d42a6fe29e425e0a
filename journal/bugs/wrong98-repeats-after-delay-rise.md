# Repeated group voice was late after a metered mesh's delay rose (WRONG98)

**Found by** a reviewer (a model): up to 11 packets, of up to 333 ms, in 2 of 6 runs.

**Cause.** A member accepts slow repeats only if it has no fast path to the talker. That path is idle on a metered link, so it is
probed when a repeat is late. After a rise of the delay the answers were overdue, and the path failed after about 120 ms.

**Fix.** For repeats, a failed path counts as fast until its probes have been unanswered for 320 ms, as an outage must last elsewhere.
In the simulator, no seed of 40 has a late packet, against 11.

**Wrong guess.** Counting a path as fast while the talker's frames arrive on it left 9 seeds late: most had no frame for 10 s.

The longer wait first lost 8 packets after a real failure, which were already 600 ms old. So a repeat that is about to expire
does not wait for the confirmation. Duplicates in the waiting queue were suspected first, wrongly.

**Cost.** None was measured in 40 seeds of `multicast-satellite-failover`. After the rise, 92 to 93% of the voice is on time, against 94%.

**Still seen.** After such a rise, a member loses the first 0.5 s of a talk spurt if its request for the talker's own copies has lapsed.

**Test.** The simulation `multicast-metered-delay-rise`, and the case `deadline-group-voice-late-on-metered-mesh-after-delay-rise`.
