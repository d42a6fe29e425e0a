# An upload delayed group voice after a failover to a satellite

**Found by** the simulation `multicast-satellite-failover`: in 6 of 60 seeds, members heard nothing for over 1 s after the second that a failover may take.

**Cause.** The talker's copies for five members took half of its 2 Mbit/s uplink. Its upload to the post started at the rate that
its own path had measured, which knew nothing of them. The queue grew to 400 ms before rate control reacted, and voice that crosses the satellite twice has only 200 ms to spare.

**Fix.** On a long path, elastic traffic leaves room for the amount by which voice and positions for other peers on its link exceed
their average of the last 3 s. No seed of 60 fails, and 98.5% of the voice is on time, against 96.8%.

**Wrong guess.** The repeaters and the outage detector were suspected first. A trace showed that the first copies arrived in time.

**Cost.** At a post, whose paths have separate bottlenecks, a download by satellite can fall to a quarter of its rate for a few seconds when voice for many other peers begins.

**Test.** `simulate.multicast-satellite-failover.2`.
