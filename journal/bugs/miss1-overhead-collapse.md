# Probes and handshakes collapsed a mesh

**Found by** black-box tests. 53 mutual peers on Wi-Fi delivered no commands, idle peers took a quarter of a multipoint radio, and 1,000 offline peers stalled a node for 180 ms every 6 s (MISS1, MISS4).

**Cause.** Each peer probed and shook hands at its own rate.

**Fix.** One [budget for each link](../overhead-budget.md).

**Left.** The simulated `wifi-all-peers` still misses its bound for voice. The misses are the time that 53 mutual peers need to connect: with 40 s before the traffic, `command-all-peers-wifi` misses no command and
0.01% of voice and positions (4 seeds). No attempt was made to shorten it.

**Tests.** `OverheadTest`, the scenarios `wifi-all-peers` and `serial-multipoint-idle`, and the cases `command-probe-storm`, `capacity-idle-multipoint` and `command-offline-peers`. The case `command-all-peers-wifi` shows what is left.
