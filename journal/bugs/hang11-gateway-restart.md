# Some peers never recovered from the restart of an overloaded gateway (HANG11)

**Found** with `bench/gateway` and 200 video streams, in version 0.1.

**State.** It no longer shows, and no change was made for it alone, so its cause is not known. `bench/gateway` reports an infinite recovery time if any peer gets no command after a restart.

| Real daemons, 200 streams | First command after a restart, last peer |
| --- | --- |
| 1,000 peers, a gateway with 3 cores ([results](../earlier-figures.md#performance), 2649b29) | 1.2 to 1.3 s |
| The same with 1 core | 4.7 s |
| 200 peers, a gateway with 1 core, three restarts | 4.0 s at most, and 0.86 s for the median peer |

In the last run the peers shared two saturated cores and completed no video frame, so it overloaded them and not the gateway.

**Test.** None but that benchmark, because the simulator has no CPU limit.
