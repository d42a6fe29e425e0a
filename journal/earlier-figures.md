# Figures of builds up to 0.2.0

The manual has only the current figures. These are the earlier ones, which other entries refer to. Each section names its commits.

## Against 0.1.0

Real daemons of 0.1.0 and of 518252a ran alternately, three times each, under a link emulator and checker that were written independently and are not part of
this repository. `real-fleet-smoke` gives each node its own queue. **The host stalled the emulator in every run**, so the table shows how each build bears a busy host.
Each cell is 0.1.0 → 518252a. No packet was late, repeated, reordered or corrupt, and no message was lost.

| Scenario | Commands on time, worst pair, % | Frames decodable, % | Bulk or TCP, Mbit/s | 90th percentile of daemons, cores |
| --- | --- | --- | --- | --- |
| `fleet-smoke` | 98.75-99.94 → **94-99.69** | 86-91 → 88-92 | 35-75 → 52-72 | 0.08-0.11 → 0.07-0.10 |
| `real-fleet-smoke` | 99.38-100 → **96.94-99.69** | 70-72 → 92-96 | 45-68 → 60-72 | 0.08-0.11 → 0.08-0.12 |
| `pair-clear` | 100 → 99.93-100 | 100 → 100 | 45-59 → **10-40** | |
| `pair-tcp-smoke` | | | 28-38 → **12-31** | |

## Performance

These figures are from 0.1.0 (9ef4fe4) and from development builds that precede many fixes of correctness.

[`bench/gateway`](../docs/benchmarks.md#a-gateway-with-1000-peers) with 1,000 peers and 100 GB an hour offered. Cells are the range of three runs
of 8 s, which alternated, on 32 virtual CPUs that also ran the peers. No command was late or repeated in any run of this section.

| | 40 streams, 4 cores: 9ef4fe4 | 2649b29 | 200 streams, 3 cores: 9ef4fe4 | 2649b29 |
| --- | --- | --- | --- | --- |
| Cores used | 2.35-2.41 | **1.95-2.06** | 1.50-1.54 | 2.26-2.52 |
| Commands missed, of 53,040 | 0-571 | 0-2 | 9,716-11,791 | 2-**56** |
| Frames complete, of those offered | 100% | 100% | 10-15% | **96.7**-99.4% |
| The same, of those of which a packet arrived | 100% | 100% | 56-57% | 99.5-99.9% |
| Messages consumed, GB an hour | 99-103 | 99-100 | 0.4-1 | **6-78** |
| First command after a restart, last peer, s | 1.6-2.5 | 1.1 | 2.8-3.5 | 1.2-1.3 |

- The target of 0.85 cores for 40 streams is not met. The kernel's packet handling, the store and the API take about 1 core by themselves.
- 200 streams are at the capacity of 3 cores, so bulk yields. Two of the three runs reached the target of 99% of frames. One later run, of
  23348bb, completed **94%** and missed 46 commands.
- With 40 streams, 20 of 20 restarts reached every peer within 1.3 s. That run missed 23 commands.
- Missed commands follow stalls of the virtual CPUs. At this round trip a command has 17 ms to spare, unless both nodes set `clock_error_ms`.
- One TCP flow (`bench/run`) reached 2.95-3.61 Gbit/s, which is **4.8-5.0 times** wireguard-go (9ef4fe4: 3.19-3.36 and 4.2-4.5; target 5).
- `kestrel send` of 1 GB took 1.6-2.6 s, and rsync 1.8-2.9 s. The ratio of the medians is 1.3 (target 1.5).
- In `fleet-smoke`, on seven cores of a busy machine, the post used **0.80-0.90** cores (9ef4fe4: 1.06-1.10; target 0.4). The 90th
  percentile of nodes used **5.9-6.6%** of a core (6.2-6.6%; target 2.5%).

Each of these larger or overloaded cases is one run of 2649b29 with 200 streams.

| | 1,000 peers, 2 cores | 1,000 peers, 1 core | 2,000 peers, 6 cores |
| --- | --- | --- | --- |
| Cores used | 1.55 | 0.62 | 2.61 |
| Commands missed | 0.02% | **0.7%** | **0.8%** |
| Frames complete, of those offered | 66% | 0.4% | **5%** |
| The same, of those of which a packet arrived | **97%** | **83%** | **88%** |
| First command after a restart, last peer, s | 1.7 | **4.7** | 1.6 |

A run of 23348bb with 2,000 peers missed **1.8%** of commands, completed **3%** of frames and took **2.3 s** after the restart. The peers' CPUs had no
idle time in it, so one machine cannot measure that size. With 4,000 peers, **not all had connected after 300 s**, and no load ran. The cause is not known.

## Known misses

262fbe4 ran 131 scenarios in the simulator, on six report seeds each. 677 of the 786 runs met every bound, and none had a late, repeated, reordered, corrupt or lost packet
or message. These scenarios keep their target as a bound, and fail it on most seeds. `tests/lab/floors.txt` also lists those that fail on fewer.

| Scenario | Mean | Target | Cause |
| --- | --- | --- | --- |
| `air-fairness` | Jain index of latecomers 0.88 | 0.9 | Rates converge slowly. |
| `air-outside-tcp`, `air-packet-cost` | 1.5 and 2.0 Mbit/s of bulk | 5, 4 | Bulk yields to any queue. |
| `fleet-no-lte` | 43.5% of frames | 45% | Six streams, or 50%, fit. The loss of LTE costs about 1.3 points. |
| `wifi-fleet` | 76% of frames, and 5.1 Mbit/s of bulk | 90%, 8 | Not established. |
| `timing-asymmetry`, `video-intra-refresh` | 95.8% and 94.5% of the worst pair's commands | 97%, 99.9% | Data already sent holds a queue when the rate falls. |
| `video-priority` | 99.86% of commands, and 93% of the chosen stream's frames | 99.9%, 95% | Video overloads the only link. |
| `link-thin-voice` | 93.6% of voice | 95% | Not established. |
| `serial-half-duplex`, `serial-sik` | 99.4% of commands; 94% of sticks and 91% of orders | 99.9%; 95% | Frames of one air packet are lost together, and a deadline holds one to three turns. |
| `serial-multipoint` | 99.86% of commands | 99.9% | Not established. |
| `serial-stalls` | 99.86% of commands | 99.9% | The radio's backlog drains after each stall. |

**P2 does not hold in every [random network](../docs/testing.md#engine-tests).**

| Test | Seeds | With a late packet | With another failure |
| --- | --- | --- | --- |
| `ChangingLinkTest` | 13,645 | 215 | 16, in which a class stayed silent |
| `RandomFaultTest` | 2,276 | 5 | 1 |

- On a round trip of over 100 ms, video whose keyframes take over 50 ms may not decode at all, because the receiver cannot prove that they are on time. Set
  `clock_error_ms`, or a longer `deadline_ms` for video.
- Bulk nearly stops behind other people's TCP on the only link.

## Speed and scale

These figures are from development builds that precede many fixes of correctness, and were not measured again. The machine was a KVM guest (AMD EPYC family 26 with VAES, Linux 7.3, Debian 12, a virtual disk). Compilers ran on the
same cores, so compare ratios rather than digits. No ARM hardware was measured.

### Two nodes

    sudo bench/run [--filter REGEX] [--repeats 3] [--duration 3]

It builds this checkout and the baseline (`BASELINE=COMMIT`; by default 6584741, the first complete engine), and runs
them in turn with Debian's wireguard-go. Two namespaces share two unshaped veth pairs, of which wireguard-go uses one.
Each side had two cores for the tunnel and one for the load. Cells are the median and range of three runs of 2 s.

- `tcp` is one iperf3 flow. `udp-SIZE` offers packets as fast as one core can, and counts those that arrive, so about
  200 kpackets/s is the sender's limit.
- The last part of a name is the policy. `fec50` has 50% parity, which the baseline cannot be configured for.
- The `tcp-stripe` rows are runs of 3 s on another, idle machine. The other rows come from a version whose `tcp-stripe` was
  about 10% faster there.
- CPU time is that of both ends. Idle CPU and memory are those of one.

| Case | Metric | Kestrel | wireguard-go | Over wireguard-go | Over baseline |
| --- | --- | --- | --- | --- | --- |
| tcp-stripe | Gbit/s | 3.1 (2.47-3.19) | 0.638 | 4.86 | |
| tcp-stripe | CPU s/Gbit | 0.463 (0.456-0.676) | 6.5 | 0.0712 | |
| tcp-stripe | peak RSS MiB | 17.7 (17.3-17.7) | 39.6 | 0.447 | |
| tcp-best | Gbit/s | 4.1 (3.73-4.19) | 0.703 | 5.83 | 1.57 |
| tcp-best | CPU s/Gbit | 0.387 (0.362-0.407) | 3.99 | 0.0971 | 0.664 |
| tcp-duplicate | Gbit/s | 2.89 (2.49-3.62) | 0.671 | 4.31 | 1.75 |
| tcp-duplicate | CPU s/Gbit | 0.564 (0.462-0.615) | 4.23 | 0.133 | 0.59 |
| tcp-fec50 | Gbit/s | 2.19 (2.09-2.27) | 0.734 | 2.98 | |
| tcp-fec50 | CPU s/Gbit | 0.649 (0.645-0.698) | 3.85 | 0.169 | |
| udp-64-stripe | kpackets/s | 216 (215-217) | 99.7 | 2.16 | 1.4 |
| udp-64-stripe | CPU us/packet | 8.04 (7.96-8.18) | 28.5 | 0.282 | 0.715 |
| udp-64-best | kpackets/s | 200 (196-202) | 98.2 | 2.03 | 1.28 |
| udp-64-best | CPU us/packet | 8.95 (8.5-9.41) | 29.3 | 0.305 | 0.801 |
| udp-64-duplicate | kpackets/s | 190 (189-202) | 99.2 | 1.91 | 1.1 |
| udp-64-duplicate | CPU us/packet | 8.74 (8.08-8.9) | 28.2 | 0.31 | 0.846 |
| udp-64-fec50 | kpackets/s | 191 (188-193) | 96 | 1.99 | |
| udp-64-fec50 | CPU us/packet | 10.2 (10.1-10.4) | 28.1 | 0.364 | |
| udp-1200-stripe | kpackets/s | 207 (191-208) | 82 | 2.52 | 1.84 |
| udp-1200-stripe | CPU us/packet | 10.2 (8.87-10.2) | 32 | 0.319 | 0.679 |
| udp-1200-best | kpackets/s | 201 (192-203) | 85 | 2.37 | 1.91 |
| udp-1200-best | CPU us/packet | 10.2 (9.6-10.7) | 33.3 | 0.306 | 0.61 |
| udp-1200-duplicate | kpackets/s | 168 (164-173) | 81.9 | 2.04 | 1.65 |
| udp-1200-duplicate | CPU us/packet | 12.1 (11.6-12.7) | 32.4 | 0.373 | 0.687 |
| udp-1200-fec50 | kpackets/s | 112 (93.3-114) | 93.6 | 1.2 | |
| udp-1200-fec50 | CPU us/packet | 21.7 (21-23.7) | 30.2 | 0.719 | |
| round-trip | added ms | 0.682 (0.682-0.736) | 0.981 | 0.696 | 1.14 |
| idle | % of a core | 0.171 (0.162-0.175) | 0.0319 | 5.37 | 0.941 |
| idle | peak RSS MiB | 18.8 (18.7-18.8) | 5.1 | 3.69 | 1.3 |

Bulk messages are timed from the first `POST` to the last `DELETE`, by a Python client on 8 streams (100 bytes) or 2.
`send` is timed until the command exits, with incompressible files, and so is `rsync --fsync` through the same tunnel. Their
rows had one core for each tunnel and one for each load. The disk was shared with other jobs.

| Case | Metric | Kestrel | Over baseline |
| --- | --- | --- | --- |
| bulk-100B | messages/s | 1022 (633-1367) | 1.27 |
| bulk-100B | CPU ms/message | 0.815 (0.704-0.957) | 0.988 |
| bulk-4MiB | messages/s | 10.1 (9.8-10.6) | 0.768 |
| bulk-4MiB | CPU ms/message | 96.3 (93.2-101) | 1.18 |
| send-1x1GB | seconds | 3.36 (3.18-3.85) | |
| send-1x1GB | rsync seconds | 2.53 (2.37-2.53) | |
| send-10000x1KiB | seconds | 1.51 (1.42-1.57) | |
| send-10000x1KiB | rsync seconds | 14.5 (6.83-16.3) | |

In the next table no peer answers. Recovery is the time from `exec` after SIGKILL until the API finds the last of 2,000
stored messages.

| Metric | 1 peer | 50 peers | 1,000 peers |
| --- | --- | --- | --- |
| start-up ms | 83.4 (80.1-96.1) | 90.1 (86.8-124) | 320 (308-374) |
| status ms | 11.1 (10.6-17.2) | 15 (13.4-21.3) | 147 (122-153) |
| metrics ms | 0.391 (0.321-0.578) | 0.863 (0.773-1.81) | 24.4 (19.3-32.4) |
| reload ms | 3.78 (3.12-6.48) | 2.79 (2.55-9.31) | 42 (23.6-55.8) |
| peak RSS MiB | 20.7 (20.7-20.8) | 21.2 (21.2-21.3) | 32.8 (32.2-33.7) |
| recovery ms | 97.6 (90.7-721) | 84.2 (56.1-91.3) | 317 (311-653) |

### The simulator

`scenarios/scale-incident.toml` (1,000 nodes, 4,000 pairs, 20 s) passes in 103 s of CPU time and 1.9 GiB.

The table is for `scale-gateway.toml` with its groups scaled and no kill. Instructions are from cachegrind for 3 s of
traffic, and the rest is for 10 s. The work for each node is flat, but its time grows, presumably with cache misses.

| Nodes | Million instructions per node | CPU ms per node | MiB per node |
| --- | --- | --- | --- |
| 51 | 34.4 | 11 | 1.7 |
| 251 | | 17 | 1.3 |
| 1,001 | 35.0 | 33 | 1.3 |
