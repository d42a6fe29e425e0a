# Link models for real radios

## Problem

The mesh was one queue in which a packet cost only its bytes, and LTE had a constant rate. The engine decoded 95% of the frames of
`fleet-smoke` on those links. On Wi-Fi with node queues, turns and retries it decodes a quarter (`wifi-fleet`), and with 45 mutual peers
no command arrives (`wifi-all-peers`). [baseline.md](baseline.md) has the figures. Each model below has a test against arithmetic, in
`tests/lab/link_model_test.cpp`. None has been compared with a real radio.

## Turns, retries and rates

An attempt takes a fixed time and its bytes at the node's rate. A retry is a new attempt that blocks the transmitter, and counts
as the sender's airtime. The first round robin let an empty queue keep its deficit without limit. Now a queue stays in the rotation
until it has repaid the deficit, and an idle channel forgives all, so one slow packet is paid for once and at the time.

## Priority by DSCP

| Option | Why not |
| --- | --- |
| Strict priority | It promises more than Wi-Fi gives: fifty busy best-effort senders do delay a voice packet. |
| Round robin with weights | A marked packet would still wait for a whole round, which is the delay that marking should avoid. |
| Backoff counters with collisions | Needs a slot clock and a collision model, and there is no measurement to check them against. |
| **Each backlogged queue draws a backoff for each turn** | Chosen. One draw for each category gives the minimum of its queues. |

Against one best-effort sender, voice wins 119/128 of the turns, video 207/256 and background 9/32, both by integration and in the
test. Real counters keep their progress between turns, and real queues collide; the model has neither.

## SiK

The earlier `slot_ms` let a radio send at any moment of its own slot. A SiK radio with an empty buffer gives its window away, so
everything written between two turns leaves in one air packet, and repeats of a command are lost together. At 64 kbit/s with the
factory's window, the model carries 28.5 kbit/s each way with both ends busy, and 56.5 with one idle. Estimates from the firmware's
constants are about 27 and 52, so it is 5 to 9% optimistic.

## Generated traces

The recordings that the models imitate have their own licences, so the project ships a generator. They are two LTE uplinks from
Mahimahi (Winstein and others, NSDI 2013) and a Starlink trace from LeoCC (Lai and others, SIGCOMM 2025), in steps of 40 ms. The generator's
constants were fitted to these same figures, and the last columns are its seed 1. Rates are relative to the mean.

| | T-Mobile | Verizon | `lte` | Starlink | `starlink` |
| --- | --- | --- | --- | --- | --- |
| Coefficient of variation | 0.66 | 0.63 | 0.71 | 0.25 | 0.26 |
| A second's mean, 5th percentile | 0.19 | 0.19 | 0.23 | 0.74 | 0.67 |
| Median | 0.84 | 0.95 | 0.89 | 0.99 | 1.01 |
| 95th percentile | 2.07 | 1.91 | 2.05 | 1.28 | 1.29 |
| Autocorrelation at 40 ms | 0.89 | 0.81 | 0.85 | 0.58 | 0.59 |
| At 1 s | 0.74 | 0.51 | 0.63 | 0.42 | 0.47 |
| At 10 s | 0.58 | 0.11 | 0.27 | 0.08 | 0.02 |
| Stalls a minute | 5.1 | 13.7 | 7.2 | 2.5 | 4.0 |
| Those of 200 ms or more | 0.4 | 1.7 | 0.6 | 0 | 0 |

The square root of the LTE rate is close to normal, so three Gauss-Markov processes and a square give the whole distribution. Stalls are
independent of the rate, which in the recordings they need not be. Starlink's stall every 15 s is shorter than two steps at times, so the
recording shows fewer than it has.

## A bound that can be approached

`decodable_bound` assumed no headers, ideal coding and no other traffic, and gave 74% for `fleet-no-lte`, where six whole streams of twelve fit.
It now counts airtime, and gives 58%.

| Option | Verdict |
| --- | --- |
| Pay only for headers and the mean loss | About 68% by arithmetic: true for unlimited resends, but no deadline allows those. |
| Only whole streams | 50%, but 0 for one stream on a link of 99% of its rate. |
| Schedule every frame with foresight | Not built. A greedy schedule is not an upper bound, and an exact one is a large program. |
| **Parity for one block in each deadline, and the first part of a GOP for a stream that fits in part** | Chosen. |

On 12 s of `pair-serial-only` the engine of 9ef4fe4 reaches 0.593 of a bound of 0.600. On `carriers-lte` the bound is 0.996, because it does not see that a stall
breaks the rest of a GOP.

## Agreement with an independent emulator

The engine of 9ef4fe4 on the same scenario files, in the simulator, in `kestrel-lab run`, and under the independent emulator of
[Results](../docs/results.md). Each cell is the range of three seeds, or of two for the fleets. The emulators draw different trace offsets from a seed.

| Links | Metric | Simulated | `run` | Independent |
| --- | --- | --- | --- | --- |
| One drone at 30% loss | Load, Mbit/s | 9.89-9.97 | 9.91-9.99 | 9.90-9.98 |
| Swinging LTE | Decodable | 0.57-0.60 | 0.50-0.54 | 0.50-0.56 |
| Two recorded carriers | Decodable | 0.81-0.87 | 0.82-0.85 | 0.81-0.89 |
| | Bulk, Mbit/s | 11-27 | 5-22 | 5-12 |
| 53 nodes on Wi-Fi and LTE | Decodable | 0.73-0.74 | 0.72-0.75 | 0.71-0.73 |
| | Bulk, Mbit/s | 75-77 | 76 | 75-77 |
| 53 nodes on node queues, without LTE | Decodable | 0.26-0.27 | 0.21-0.26 | 0.22-0.24 |

`run` agrees within the spread. The simulator is up to six points more favorable to video where a link is overloaded; its daemons take no time.

## Traces of delay

The rate models have a constant delay, and rate control [failed on recordings](private-paths.md) that do not. The two delay models are a level, noise and random spikes. Their
parameters were read from the quantiles of recordings, in ms:

| Recording | 5th to 95th percentile | Maximum | Median change between rows | Model |
| --- | --- | --- | --- | --- |
| 5G on a road, rows of about 60 ms | 8.5 to 15 | 24.5 | 1.5 | `cellular`, which has more spikes |
| Starlink, two runs with rows of 10 ms | 49 to 74; 47 to 86 | 107; 177 | 1.5; 2.2 | `starlink` |

The recordings stay outside the repository, and served only to confirm what was tuned on the models.
