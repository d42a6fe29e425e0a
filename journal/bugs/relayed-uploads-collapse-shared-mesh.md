# Relayed uploads starve commands on a slow shared mesh

**Found by** a reviewer (a model), while testing a change to relays. Drones get commands and upload through one relay on a lossless mesh of 1.5 Mbit/s.

| Drones | Worst pair's commands on time | Longest blackout | Late commands |
| --- | --- | --- | --- |
| 4 | 39 to 52% | 0.7 to 1.2 s | 0 |
| 5 | 0 to 1% | 27 to 28 s | 89 to 432 |

These are simulated, on seeds 1 to 4.

**Cause.** Not established. Every frame crosses the medium twice, and the queue reaches seconds and stays.

**Open, with no attempt.** The case `relayed-uploads-collapse-shared-mesh` shows it.
