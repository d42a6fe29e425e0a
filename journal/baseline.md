# The baseline

Commit 6584741 is the first complete Kestrel: every class, policy and link type worked end to end. Later versions are measured
against it, and against [9ef4fe4](#the-second-baseline-9ef4fe4).

The two commits ran in turn on an otherwise idle 32-core machine, under the independent emulator of
[the last section](#9ef4fe4-against-a-development-build). The first four columns are the baseline, and the last four are 5f68933. Values are for
seeds 11, 12 and 13. Commands are the share on time on the worst pair. † marks runs in which the host stalled the emulator.

| Scenario | Passed | Commands | Decodable | Mbit/s | Passed | Commands | Decodable | Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `congestion-bulk` | 0/3 † | 0.8125 / 0.93688 / 0.84062 | 0.511 / 0.641 / 0.361 | 9.85 / 12.61 / 13.71 | 1/3 | 0.99375 / 1 / 0.99687 | 0.942 / 0.991 / 0.972 | 7.71 / 9.3 / 8.6 |
| `congestion-policer` | 0/3 † | 1 / 1 / 1 | 0.104 / 0.154 / 0.131 | - | 3/3 | 1 / 1 / 1 | 0.237 / 0.245 / 0.244 | - |
| `fault-expiry` | 3/3 † | - | - | 3.27 / 3.23 / 3.15 | 3/3 | - | - | 3.25 / 3.22 / 3.15 |
| `fault-restarts` | 0/3 † | 0.99902 / 1 / 1 | 0.992 / 1 / 1 | 21.6 / 21.78 / 21.88 | 3/3 | 1 / 1 / 1 | 1 / 1 / 1 | 21.91 / 21.95 / 21.89 |
| `fault-store-full` | 1/3 † | - | - | 4.03 / 2.26 / 5.79 | 3/3 | - | - | 5.79 / 5.87 / 5.79 |
| `fault-wipe` | 3/3 † | 1 / 1 / 1 | - | 9.93 / 9.96 / 9.94 | 3/3 | 1 / 1 / 1 | - | 9.94 / 9.94 / 9.96 |
| `fleet-no-lte` | 0/3 † | 0.97813 / 0.9875 / 0.9875 | 0.113 / 0.112 / 0.109 | 41.17 / 41.39 / 42.3 | 3/3 | 1 / 1 / 1 | 0.452 / 0.47 / 0.458 | 40.97 / 40.93 / 41.14 |
| `fleet-serial-only` | 1/3 † | 0.99062 / 0.99687 / 0.99687 | 0.475 / 0.478 / 0.475 | 66.32 / 68.53 / 69.42 | 2/3 † | 0.99938 / 0.99938 / 0.99687 | 0.478 / 0.475 / 0.467 | 63.72 / 63.22 / 62.85 |
| `fleet-smoke` | 0/3 † | 0.98438 / 0.95562 / 0.98375 | 0.684 / 0.62 / 0.696 | 71.13 / 64.87 / 70.22 | 1/3 † | 0.99875 / 0.99938 / 0.99687 | 0.918 / 0.923 / 0.899 | 74.17 / 75.36 / 75.5 |
| `pair-clear` | 3/3 | 1 / 1 / 1 | 1 / 1 / 1 | 58.86 / 58.93 / 59.35 | 3/3 | 1 / 1 / 1 | 1 / 1 / 1 | 60.19 / 59.91 / 58.58 |
| `pair-link-cuts` | 0/3 | 0.99571 / 0.99786 / 0.99786 | 0.957 / 1 / 0.948 | - | 2/3 | 1 / 1 / 1 | 1 / 1 / 0.902 | - |
| `pair-lte-only` | 3/3 † | 1 / 1 / 1 | - | - | 3/3 | 1 / 1 / 1 | - | - |
| `pair-lte-swing` | 0/3 | 1 / 0.99933 / 0.99933 | 0.38 / 0.532 / 0.491 | 4.19 / 1.51 / 1.97 | 0/3 | 1 / 1 / 1 | 0.561 / 0.436 / 0.519 | 4.98 / 4.78 / 4.98 |
| `pair-mesh-satellite` | 3/3 | 1 / 1 / 1 | 1 / 1 / 1 | - | 3/3 | 1 / 1 / 1 | 1 / 1 / 1 | - |
| `pair-one-way` | 3/3 | 1 / 1 / 0.99929 | 1 / 1 / 1 | - | 3/3 | 1 / 1 / 1 | 1 / 1 / 1 | - |
| `pair-satellite-cold` | 0/3 | 1 / 1 / 1 | - | 0.76 / 0.67 / 0.74 | 3/3 | 1 / 1 / 1 | - | 0.86 / 0.87 / 0.87 |
| `pair-satellite-only` | 0/3 | 1 / 1 / 1 | - | 3.01 / 3.01 / 3.01 | 3/3 | 1 / 1 / 1 | - | 3.01 / 3.01 / 3.01 |
| `pair-serial-only` | 0/3 | 0.99571 / 0.99286 / 0.99286 | 0.327 / 0.295 / 0.323 | 1.19 / 0.7 / 0.7 | 3/3 | 0.99929 / 1 / 1 | 0.398 / 0.408 / 0.405 | 1.82 / 1.96 / 1.96 |
| `pair-serial-smoke` | 0/3 † | 0.99593 / 0.99678 / 0.99712 | - | - | 3/3 † | 0.99966 / 0.99949 / 0.99949 | - | - |
| `pair-six-links` | 3/3 | 1 / 1 / 1 | 1 / 1 / 1 | 67.32 / 67.11 / 67.74 | 3/3 | 1 / 1 / 1 | 1 / 1 / 1 | 69.35 / 68.93 / 69.21 |
| `pair-smoke-fades` | 0/3 | 0.99643 / 0.99929 / 0.99286 | 0.635 / 0.81 / 0.701 | 32.58 / 31.39 / 29.78 | 3/3 | 0.99929 / 0.99786 / 1 | 1 / 1 / 0.965 | 33.48 / 33.69 / 32.58 |
| `pair-smoke` | 3/3 | 1 / 1 / 1 | 1 / 1 / 1 | - | 3/3 | 1 / 1 / 1 | 1 / 1 / 1 | - |
| `pair-tcp-smoke` | 3/3 | - | - | 36.97 / 38.9 / 36.81 | 3/3 | - | - | 36.23 / 35.7 / 39.27 |
| `pair-tcp` | 3/3 | - | - | 57.89 / 59.46 / 56.23 | 3/3 | - | - | 58.58 / 59.88 / 60.15 |

The baseline passed 32 of 72 runs, and 5f68933 passed 63.

**The baseline lost confirmed messages in five runs** of `fault-restarts` and `fault-store-full`, 9 to 57 in each. It took the
same boot id to mean the same monotonic clock, which a time namespace breaks. 70193d0 fixed that. No later run of these
scenarios had a safety count above 0.

The gains are told one by one in [congestion-control.md](congestion-control.md), [video-shedding.md](video-shedding.md),
[block-sizing.md](block-sizing.md), [commands.md](commands.md) and [speed.md](speed.md). Nothing was gained in `pair-tcp-smoke`,
and `fleet-serial-only` carries about 7% less bulk than it did.

## Seeds 31 to 33

The same method, with eaae7b8 in the last four columns. The baseline passed 29 of 72 runs, and again lost confirmed messages in five.
eaae7b8 passed 69, with every safety count at 0. `fleet-serial-only` now carries 13% less bulk than the baseline.

| Scenario | Passed | Commands | Decodable | Mbit/s | Passed | Commands | Decodable | Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `congestion-bulk` | 0/3 | 0.9 / 0.97625 / 0.91187 | 0.508 / 0.604 / 0.56 | 12.9 / 13.4 / 12.7 | 3/3 | 1 / 1 / 1 | 0.99 / 0.986 / 0.992 | 9.97 / 10.6 / 9.79 |
| `congestion-policer` | 0/3 | 1 / 1 / 1 | 0.094 / 0.101 / 0.12 | - | 3/3 | 1 / 1 / 1 | 0.241 / 0.242 / 0.234 | - |
| `fault-expiry` | 3/3 | - | - | 3.15 / 3.13 / 3.2 | 3/3 | - | - | 3.16 / 3.13 / 3.2 |
| `fault-restarts` | 0/3 | 1 / 1 / 1 | 1 / 1 / 1 | 21.8 / 21.8 / 21.8 | 3/3 | 1 / 1 / 1 | 1 / 1 / 1 | 21.9 / 21.9 / 21.9 |
| `fault-store-full` | 1/3 | - | - | 2.94 / 4.03 / 5.2 | 3/3 | - | - | 5.54 / 5.96 / 5.7 |
| `fault-wipe` | 3/3 | 1 / 1 / 1 | - | 9.93 / 9.93 / 9.93 | 3/3 | 1 / 1 / 1 | - | 9.92 / 9.92 / 9.91 |
| `fleet-no-lte` | 0/3 † | 0.98125 / 0.98125 / 0.97813 | 0.0699 / 0.0786 / 0.108 | 41.8 / 39 / 41 | 2/3 | 0.99938 / 1 / 0.99687 | 0.432 / 0.452 / 0.453 | 40.8 / 41 / 40.9 |
| `fleet-serial-only` | 0/3 † | 0.99625 / 0.99687 / 0.99062 | 0.463 / 0.481 / 0.468 | 65.3 / 69.7 / 68.4 | 2/3 † | 0.99938 / 0.99687 / 1 | 0.477 / 0.473 / 0.476 | 57.7 / 60 / 59.5 |
| `fleet-smoke` | 0/3 † | 0.97813 / 0.98438 / 0.98438 | 0.68 / 0.694 / 0.708 | 70.8 / 71 / 72.2 | 2/3 † | 0.99938 / 0.99938 / 0.99875 | 0.95 / 0.987 / 0.93 | 75.8 / 75.4 / 75.6 |
| `pair-clear` | 3/3 | 1 / 1 / 1 | 1 / 1 / 1 | 59.1 / 59 / 58.7 | 3/3 | 1 / 1 / 1 | 1 / 1 / 1 | 59.5 / 60.5 / 60.5 |
| `pair-link-cuts` | 0/3 | 0.99286 / 0.99429 / 0.99857 | 0.898 / 0.981 / 0.965 | - | 3/3 | 1 / 1 / 1 | 1 / 1 / 1 | - |
| `pair-lte-only` | 3/3 | 1 / 1 / 1 | - | - | 3/3 | 1 / 1 / 1 | - | - |
| `pair-lte-swing` | 0/3 | 0.996 / 0.99667 / 0.998 | 0.403 / 0.32 / 0.386 | 3.28 / 4.72 / 4.06 | 3/3 | 1 / 1 / 1 | 0.568 / 0.509 / 0.541 | 5.7 / 6.09 / 5.83 |
| `pair-mesh-satellite` | 2/3 | 1 / 1 / 1 | 1 / 1 / 1 | - | 3/3 | 1 / 1 / 1 | 1 / 1 / 1 | - |
| `pair-one-way` | 3/3 | 0.99929 / 1 / 1 | 1 / 1 / 1 | - | 3/3 | 1 / 1 / 1 | 1 / 1 / 1 | - |
| `pair-satellite-cold` | 1/3 | 1 / 1 / 1 | - | 0.712 / 0.738 / 0.712 | 3/3 | 1 / 1 / 1 | - | 0.883 / 0.865 / 0.843 |
| `pair-satellite-only` | 0/3 | 1 / 1 / 1 | - | 3.01 / 3.01 / 3.01 | 3/3 | 1 / 1 / 1 | - | 3.01 / 3.01 / 3.01 |
| `pair-serial-only` | 0/3 | 0.995 / 0.995 / 0.99786 | 0.32 / 0.349 / 0.347 | 0.769 / 0.769 / 0.699 | 3/3 | 0.99929 / 1 / 1 | 0.404 / 0.408 / 0.368 | 1.96 / 1.96 / 1.96 |
| `pair-serial-smoke` | 0/3 | 0.99695 / 0.99729 / 0.9961 | - | - | 3/3 | 1 / 1 / 1 | - | - |
| `pair-six-links` | 3/3 | 1 / 1 / 1 | 1 / 1 / 1 | 67.3 / 67.7 / 67.2 | 3/3 | 1 / 1 / 1 | 1 / 1 / 1 | 69.6 / 69.3 / 69.1 |
| `pair-smoke` | 3/3 | 1 / 1 / 1 | 1 / 1 / 1 | - | 3/3 | 1 / 1 / 1 | 1 / 1 / 1 | - |
| `pair-smoke-fades` | 0/3 | 0.99786 / 0.99857 / 0.99929 | 0.845 / 0.742 / 0.839 | 29.6 / 32.4 / 31.4 | 3/3 | 0.99929 / 1 / 1 | 0.974 / 1 / 1 | 32.4 / 34 / 33.5 |
| `pair-tcp` | 2/3 | - | - | 55.8 / 56.2 / 58.5 | 3/3 | - | - | 58.5 / 59.9 / 59.7 |
| `pair-tcp-smoke` | 2/3 | - | - | 33.4 / 37.7 / 30.8 | 3/3 | - | - | 37.9 / 36.7 / 38.7 |

## Seeds 51 to 53

The same method, with 7fc4d5e in the last four columns. The baseline passed 31 of 72 runs, and had a safety count above 0 in six. 7fc4d5e passed 66,
with every safety count at 0. The host was busy during seed 52: the machine's processors waited 181 s for it in the baseline's round and 38 s in the
other, so the baseline's fleet figures for that seed understate it.

`fleet-no-lte` missed its video bound in all three runs, by 0.001 to 0.012. In the simulator, eaae7b8 and 7fc4d5e both average 0.460 on eight seeds.

| Scenario | Passed | Commands | Decodable | Mbit/s | Passed | Commands | Decodable | Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `congestion-bulk` | 0/3 | 0.8825 / 0.865 / 0.92688 | 0.556 / 0.454 / 0.651 | 12.3 / 12.4 / 12.2 | 3/3 † | 1 / 1 / 1 | 0.993 / 0.971 / 0.959 | 9.64 / 9.82 / 9.76 |
| `congestion-policer` | 0/3 | 1 / 1 / 1 | 0.0823 / 0.0748 / 0.0989 | - | 3/3 | 1 / 1 / 1 | 0.242 / 0.238 / 0.232 | - |
| `fault-expiry` | 3/3 | - | - | 3.13 / 3.13 / 3.08 | 3/3 † | - | - | 3.25 / 3.13 / 3.23 |
| `fault-restarts` | 0/3 † | 1 / 1 / 1 | 1 / 1 / 1 | 21.9 / 21.9 / 21.9 | 3/3 † | 1 / 1 / 1 | 1 / 1 / 1 | 21.9 / 21.9 / 21.9 |
| `fault-store-full` | 2/3 | - | - | 5.7 / 3.19 / 5.62 | 3/3 | - | - | 5.87 / 5.87 / 5.79 |
| `fault-wipe` | 3/3 | 1 / 1 / 1 | - | 9.94 / 9.96 / 9.96 | 3/3 | 1 / 1 / 1 | - | 9.95 / 9.9 / 9.93 |
| `fleet-no-lte` | 0/3 † | 0.98562 / 0.47937 / 0.975 | 0.0797 / 0.0609 / 0.111 | 41.4 / 3.1 / 41.3 | 0/3 | 1 / 0.99938 / 1 | 0.438 / 0.448 / 0.449 | 41 / 41.2 / 41 |
| `fleet-serial-only` | 0/3 † | 0.99062 / 0.79013 / 0.9875 | 0.465 / 0.277 / 0.454 | 68.8 / 5.44 / 67.1 | 1/3 † | 0.99687 / 0.99687 / 1 | 0.467 / 0.468 / 0.476 | 57.8 / 58 / 61.1 |
| `fleet-smoke` | 0/3 † | 0.99062 / 0.94937 / 0.98438 | 0.684 / 0.567 / 0.69 | 71.7 / 52.8 / 69.9 | 2/3 † | 0.99687 / 0.99875 / 1 | 0.934 / 0.968 / 0.962 | 74.5 / 75.5 / 76 |
| `pair-clear` | 2/3 † | 1 / 1 / 1 | 1 / 1 / 1 | 59.3 / 48.9 / 59.2 | 3/3 † | 1 / 1 / 1 | 1 / 1 / 1 | 60.7 / 58.7 / 60.5 |
| `pair-link-cuts` | 1/3 | 0.99357 / 0.99857 / 0.99929 | 0.949 / 0.965 / 0.979 | - | 3/3 † | 1 / 0.99929 / 1 | 1 / 1 / 1 | - |
| `pair-lte-only` | 3/3 | 0.99947 / 1 / 1 | - | - | 3/3 | 1 / 0.99947 / 1 | - | - |
| `pair-lte-swing` | 0/3 | 0.99733 / 0.99867 / 0.99933 | 0.497 / 0.473 / 0.37 | 1.57 / 1.57 / 3.8 | 3/3 † | 1 / 1 / 1 | 0.559 / 0.592 / 0.514 | 5.7 / 5.31 / 5.77 |
| `pair-mesh-satellite` | 3/3 | 1 / 1 / 1 | 1 / 1 / 1 | - | 3/3 † | 1 / 1 / 1 | 1 / 1 / 1 | - |
| `pair-one-way` | 3/3 | 1 / 1 / 1 | 1 / 1 / 1 | - | 3/3 † | 1 / 1 / 1 | 1 / 1 / 1 | - |
| `pair-satellite-cold` | 0/3 † | 1 / 1 / 1 | - | 0.69 / 0.717 / 0.712 | 3/3 | 1 / 1 / 1 | - | 0.861 / 0.883 / 0.843 |
| `pair-satellite-only` | 0/3 | 1 / 1 / 1 | - | 2.94 / 3.01 / 3.01 | 3/3 | 1 / 1 / 1 | - | 3.01 / 3.01 / 3.01 |
| `pair-serial-only` | 0/3 † | 0.99357 / 0.98929 / 0.995 | 0.332 / 0.309 / 0.347 | 1.54 / 0.769 / 0.769 | 3/3 | 1 / 0.99929 / 1 | 0.399 / 0.363 / 0.411 | 1.75 / 2.03 / 0.979 |
| `pair-serial-smoke` | 0/3 † | 0.99712 / 0.9961 / 0.99593 | - | - | 3/3 | 1 / 1 / 1 | - | - |
| `pair-six-links` | 3/3 † | 1 / 1 / 1 | 1 / 1 / 1 | 67.4 / 61.3 / 67.7 | 3/3 | 1 / 1 / 1 | 1 / 1 / 1 | 68.9 / 68.9 / 68.9 |
| `pair-smoke` | 3/3 † | 1 / 1 / 1 | 1 / 1 / 1 | - | 3/3 | 1 / 1 / 1 | 1 / 1 / 1 | - |
| `pair-smoke-fades` | 0/3 † | 0.99857 / 0.99286 / 0.99857 | 0.792 / 0.618 / 0.708 | 29 / 26 / 32.6 | 3/3 | 1 / 1 / 1 | 1 / 1 / 1 | 32.9 / 33.2 / 33.4 |
| `pair-tcp` | 2/3 † | - | - | 57.8 / 54.9 / 58.8 | 3/3 | - | - | 59.8 / 59.5 / 58.4 |
| `pair-tcp-smoke` | 3/3 † | - | - | 38.1 / 36.1 / 35.8 | 3/3 | - | - | 37.4 / 35.1 / 37.7 |

## The second baseline: 9ef4fe4

The last commit before the engine's control logic was replaced, in the simulator with the [new link models](link-models.md) and the checker
that judges by direction. Its datagrams carry no DSCP. The commands were `kestrel-lab compare scenarios/*.toml --report` and
`kestrel-lab compare incidents --report --seeds 50`.

Each cell is the mean, with the worst run in parentheses where it differs. Commands are the share on time on the worst pair, and Mbit/s is bulk and TCP
together. An unsafe run has a safety count above 0.

It passed 769 of 960 runs, with 6 unsafe. 32 of the 96 scenarios failed on at least one seed.

| Scenario | Passed | Commands | Longest gap, ms | Voice | Decodable | Mbit/s |
| --- | --- | --- | --- | --- | --- | --- |
| `air-common-fades` | 10/10 | 0.99979 (0.99929) | 61 (81) | - | 0.993 (0.977) | 29.8 (29.6) |
| `air-fairness` | 0/10 | 1 | 39 (43) | - | - | 35.6 (35.3) |
| `air-low-orbit` | 10/10 | 1 | 60 (72) | - | 0.999 (0.988) | 5.42 (4.71) |
| `air-node-queues` | 10/10 | 1 | 44 (48) | - | 0.981 (0.961) | 19.1 (18.5) |
| `air-outside-tcp` | 8/10 | 1 | 32 (39) | - | - | 5.59 (4.04) |
| `air-packet-cost` | 0/10 | 1 | 32 (35) | - | 0.994 (0.984) | 1.81 (0.778) |
| `air-policer` | 10/10 | 1 | 31 (35) | - | 1 | 3.44 (3.18) |
| `air-reordering` | 10/10 | 1 | 39 (42) | 1 | 1 | 47.1 (42.1) |
| `air-shared-cell` | 10/10 | 1 | 30 (32) | - | 0.968 (0.94) | 8.82 (7.53) |
| `air-size-loss` | 10/10 | 1 | 33 (36) | - | 1 | - |
| `air-talk-spurts` | 10/10 | - | - | 1 (0.9999) | - | - |
| `carriers-lte` | 8/10 | 0.99425 (0.9825) | 222 (603) | - | 0.938 (0.834) | 17.7 (3.63) |
| `carriers-starlink` | 7/10 | 1 | 43 (46) | 1 | 0.965 (0.921) | 7.12 (5.75) |
| `command-envelope` | 10/10 | 1 | 51 (56) | - | - | - |
| `command-flood` | 10/10 | 0.99986 (0.99929) | 62 (87) | - | - | - |
| `congestion-bulk` | 10/10 | 0.99994 (0.99938) | 38 (49) | - | 0.986 (0.973) | 9.34 (8.13) |
| `congestion-policer` | 10/10 | 1 | 40 (47) | - | 0.25 (0.245) | - |
| `fault-expiry` | 10/10 | - | - | - | - | 3.19 (3.11) |
| `fault-restarts` | 10/10 | 1 | 2,025 (2,040) | 1 | 1 | 21.9 |
| `fault-store-full` | 10/10 | - | - | - | - | 5.93 (5.79) |
| `fault-wipe` | 10/10 | 1 | 2,130 (2,174) | - | - | 9.94 (9.93) |
| `fleet-no-lte` | 6/10 | 1 | 134 (138) | 0.9986 (0.9973) | 0.458 (0.447) | 41.2 (40.9) |
| `fleet-serial-only` | 10/10 | 0.99987 (0.99938) | 136 (139) | 0.9527 (0.9495) | 0.478 (0.475) | 60 (55.5) |
| `fleet-smoke` | 10/10 | 1 | 135 (144) | 0.9999 (0.9997) | 0.958 (0.938) | 76 (75) |
| `link-blocked-only` | 9/10 | 1 | 1,969 (3,222) | - | - | - |
| `link-blocked-ports` | 10/10 | 1 | 45 (51) | - | 1 | - |
| `link-flapping` | 8/10 | 0.99979 (0.99929) | 59 (81) | - | 0.946 (0.577) | - |
| `link-metered` | 10/10 | - | - | - | - | 9.74 (9.47) |
| `link-metered-idle` | 10/10 | - | - | - | - | - |
| `link-mtu-black-hole` | 10/10 | 1 | 31 (34) | - | 1 | 36.3 (35.9) |
| `link-rate-cap` | 10/10 | 1 | 31 (33) | - | - | 4.42 (4.26) |
| `link-return` | 10/10 | 0.99933 (0.99581) | 2,065 (2,088) | - | - | - |
| `link-thin` | 0/10 | 0.9021 (0.889) | 231 (233) | - | - | 0.00921 (0.0078) |
| `load-sweep` | 10/10 | 0.99968 (0.9992) | 41 (47) | - | 0.194 (0.19) | - |
| `lte-near-deadline` | 10/10 | 0.99997 (0.99967) | 27 (42) | - | - | - |
| `lte-only-loaded` | 9/10 | 0.99993 (0.99933) | 37 (97) | - | 0.993 (0.929) | 11.9 (1.87) |
| `mesh-node-queues` | 0/10 | 1 | 59 (74) | 1 | 0.396 (0.347) | 1.12 (0.297) |
| `multicast-mixed` | 10/10 | - | - | 0.9999 (0.9998) | - | - |
| `multicast-voice` | 10/10 | - | - | 0.9999 | - | - |
| `nat-both-ends` | 10/10 | 0.99986 (0.99929) | 34 (43) | 1 | - | 3.96 (3.81) |
| `nat-rebinding` | 10/10 | 0.99207 (0.99) | 121 (161) | - | 1 | - |
| `pair-clear` | 10/10 | 1 | 20 | 1 | 1 | 59.5 (59.3) |
| `pair-link-cuts` | 8/10 | 1 | 52 (63) | 0.9999 (0.9993) | 0.982 (0.896) | - |
| `pair-lte-only` | 10/10 | 0.99995 (0.99947) | 39 (58) | 0.9982 (0.9958) | - | - |
| `pair-lte-swing` | 6/10 | 1 | 52 (56) | - | 0.52 (0.294) | 5.54 (4.52) |
| `pair-mesh-satellite` | 10/10 | 1 | 44 (52) | - | 1 | - |
| `pair-one-way` | 10/10 | 1 | 42 (47) | - | 1 | - |
| `pair-satellite-cold` | 10/10 | 1 | 65 (90) | 0.9998 (0.9993) | - | 0.859 (0.817) |
| `pair-satellite-only` | 10/10 | 1 | 450 (454) | 1 | - | 2.98 (2.94) |
| `pair-serial-only` | 10/10 | 1 | 55 (63) | - | 0.393 (0.354) | 1.78 (1.05) |
| `pair-serial-smoke` | 10/10 | 0.99997 (0.99983) | 73 (89) | - | - | - |
| `pair-six-links` | 10/10 | 1 | 37 (40) | 1 | 1 | 69.2 (68.9) |
| `pair-smoke` | 10/10 | 1 | 46 (52) | 0.9999 (0.9993) | 1 | - |
| `pair-smoke-fades` | 10/10 | 0.9995 (0.99857) | 71 (88) | 0.9999 (0.9993) | 0.988 (0.965) | 33.5 (31.7) |
| `pair-tcp` | 6/10 | - | - | - | - | 57.3 (53.3) |
| `pair-tcp-smoke` | 6/10 | - | - | - | - | 34.2 (29) |
| `relay-failover` | 10/10 | 1 | 31 (34) | - | 0.991 (0.964) | - |
| `relay-fleet` | 10/10 | 0.98136 (0.97571) | 505 (689) | - | - | - |
| `relay-one-hop` | 10/10 | 1 | 31 (34) | - | 1 | 1.98 (1.97) |
| `relay-radio-overload` | 10/10 | 0.49657 (0.49571) | 14,077 (14,103) | - | - | - |
| `relay-serial-hop` | 10/10 | 1 | 70 (78) | - | - | - |
| `relay-serial-only` | 10/10 | 1 | 51 (71) | - | 0.43 (0.392) | - |
| `relay-two-hops` | 10/10 | 0.99979 (0.99929) | 31 (41) | - | 0.997 (0.965) | 1.98 (1.97) |
| `restart-one-way` | 10/10 | 0.99515 (0.99231) | 122 (127) | - | - | - |
| `scale-gateway` | 2/10 | 1 | 1,905 (2,007) | - | 0.998 (0.997) | 135 (37.4) |
| `scale-incident` | 10/10 | 1 | 1,028 (1,032) | 1 | 1 | 220 |
| `serial-failover` | 10/10 | 0.9998 (0.9996) | 133 (150) | 0.9779 (0.9766) | 0.571 (0.492) | 2.13 (2.12) |
| `serial-frequent-stalls` | 10/10 | 0.9997 (0.99942) | 230 (251) | - | - | 0.0436 (0.0435) |
| `serial-half-duplex` | 0/10 | 0.99659 (0.99517) | 102 (128) | - | - | - |
| `serial-long-deadline` | 10/10 | 1 | 231 (246) | - | - | - |
| `serial-multipoint` | 5/10 | 0.99862 (0.99741) | 145 (155) | - | - | - |
| `serial-noise` | 10/10 | 0.99993 (0.99966) | 66 (89) | - | - | - |
| `serial-port-stall` | 10/10 | 1 | 55 (74) | - | - | - |
| `serial-sik` | 0/10 | 0.92531 (0.91481) | 144 (165) | - | - | - |
| `serial-slow-radio` | 8/10 | 0.99927 (0.99636) | 66 (86) | - | - | 0.00012 (6.67e-05) |
| `serial-stalls` | 7/10 | 0.99935 (0.99833) | 94 (117) | - | - | 5.85e-05 (0) |
| `serial-unplug` | 10/10 | 0.99891 (0.99748) | 2,094 (2,146) | - | - | - |
| `soak` | 10/10 | 1 | 131 (142) | 0.9999 | 1 | 0.008 |
| `standby-post` | 10/10 | 0.99193 (0.99143) | 141 (150) | - | 0.958 (0.929) | - |
| `timing-asymmetry` | 3/10 | 0.96721 (0.94786) | 359 (578) | 0.9799 (0.9586) | 0.652 (0.619) | - |
| `timing-delay-steps` | 0/10 | 0.48455 (0.4385) | 15,195 (15,602) | - | - | - |
| `timing-drift` | 10/10 | 0.99946 (0.99932) | 300,965 (300,998) | 0.9993 (0.9992) | - | 0.05 (0.0499) |
| `timing-hold` | 10/10 | 0.99993 (0.99929) | 63 (91) | 0.848 (0.8143) | 0.625 (0.586) | - |
| `timing-marginal-link` | 0/10 | 0 | 29,992 (30,000) | - | 0.987 (0.962) | - |
| `timing-one-way` | 10/10 | 0.99908 (0.99834) | 581 (617) | - | - | - |
| `timing-satellite-return` | 0/10 | 0.98407 (0.984) | 26 (27) | 0.5 | - | - |
| `timing-slow-uplink` | 10/10 | 0.98273 (0.98067) | 168 (176) | - | - | - |
| `video-adaptive` | 0/10 | 0.9994 (0.994) | 60 (127) | 1 | 0.627 (0.526) | 1.4 (0.403) |
| `video-intra-refresh` | 0/10 | 0.98114 (0.97429) | 544 (688) | - | 0.845 (0.838) | - |
| `video-large-keyframes` | 10/10 | 1 | 45 (50) | - | 1 | - |
| `video-link-protection` | 7/10 | 1 | 44 (54) | 0.9957 (0.9936) | 1 | - |
| `video-paced` | 10/10 | 1 | 46 (52) | - | 1 | - |
| `video-priority` | 7/10 | 0.99964 (0.99929) | 43 (55) | - | 0.473 (0.458) | - |
| `video-satellite` | 9/10 | 1 | 37 (44) | - | 0.981 (0.947) | - |
| `wifi-all-peers` | 0/10, 6 unsafe | 0 | 19,997 (20,000) | 0.0001 (0) | 0 | - |
| `wifi-fleet` | 0/10 | 0.99958 (0.99833) | 228 (232) | 1 | 0.616 (0.569) | 8.89 (7.6) |

Of the drawn incidents it passed 362 of 450, with 27 unsafe.

| Family | Passed | Commands | Longest gap, ms | Voice | Decodable | Mbit/s |
| --- | --- | --- | --- | --- | --- | --- |
| `lone-link` | 26/50, 9 unsafe | 0.80985 (0) | 3,445 (19,998) | 0.8381 (0) | 0.378 (0) | 3.18 (0) |
| `link-pair` | 34/50, 10 unsafe | 0.92303 (0.13915) | 1,084 (11,425) | 0.9642 (0.707) | 0.437 (0) | 6.28 (0.0549) |
| `overload` | 29/50 | 0.8123 (0) | 2,484 (19,999) | 0.1338 (0) | 0.012 (0) | 2.31 (0.00345) |
| `serial-radio` | 44/50 | 0.84111 (0.27131) | 233 (1,180) | 0.3851 (0) | 0 | 0.0193 (0) |
| `failover` | 49/50 | 0.99982 (0.995) | 73 (196) | 0.9999 (0.9985) | 0.997 (0.95) | 24.2 (2.01) |
| `elastic` | 50/50 | 1 | 70 (126) | - | - | 9.64 (0.412) |
| `carriers` | 50/50 | 0.99194 (0.925) | 154 (309) | - | 0.813 (0.008) | 9.73 (0.328) |
| `mesh-fleet` | 43/50 | 0.96208 (0.65) | 972 (4,028) | 0.9999 (0.9964) | 0.719 (0.167) | 4.77 (0.0477) |
| `all-peers` | 37/50, 8 unsafe | 0.80024 (0) | 4,350 (20,000) | 0.7737 (0) | 0.763 (0) | - |

## 9ef4fe4 against a development build

Real daemons of 9ef4fe4 and 32b98fd ran each scenario alternately on seeds 101 to 103, under a link emulator and checker that were written
independently and are not part of this repository. `scenarios/` has the same files, except `real-*` (per-node queues, Wi-Fi airtime and
recorded LTE) and `deadline-*` (slow, asymmetric and changing links). A fleet had 8 virtual CPUs, and a pair 4.

Each cell is 9ef4fe4 → 32b98fd, as the range of three runs. Each † is a run in which the host stalled the emulator, which makes a missed
bound inconclusive. That was 58 and 64 of the 102 runs, so most low values measure the host. Of the other runs, 35 of 44 and 34 of 38 passed.

| Scenario | Runs passed | Commands on time, worst pair, % | Frames decodable, % | Bulk and TCP, Mbit/s |
| --- | --- | --- | --- | --- |
| `congestion-bulk` | 2†† → 0††† | 99.75-100 → 73.31-99.81 | 96-100 → 30-90 | 8.8-10 → 11.4-19.4 |
| `congestion-policer` | 0††† → 1††† | 98.32-99.98 → 99.07-99.95 | 10-19 → 17-23 |  |
| `deadline-asymmetric` | 0††† → 1† | 98.28-98.77 → 95.78-98.42 |  |  |
| `deadline-delay-steps` | 0† → 2†† | 68.2-70.97 → 98.17-98.7 |  |  |
| `deadline-one-way` | 0† → 0††† | 98.22-98.4 → 98.33-99.85 |  |  |
| `deadline-slow-lte` | 0† → 0††† | 0 → 98.57-99.87 | 99-100 → 93-100 | 8-8.2 → 5.5-7.2 |
| `deadline-thin-link` | 0† → 0† | 95.33-99.33 → 98.37-99.97 | 28-93 → 72-97 | 0-0.1 → 0.1-0.2 |
| `fault-expiry` | 3† → 3† |  |  | 3.1-3.2 → 3.2-3.3 |
| `fault-restarts` | 1†† → 1†† | 82.03-100 → 97.94-100 | 39-100 → 95-100 | 5.8-21.9 → 19.8-21.9 |
| `fault-store-full` | 3 → 3†† |  |  | 5.8-5.9 → 5.2-6 |
| `fault-wipe` | 3 → 3† | 100 → 100 |  | 9.9 → 9.9-10 |
| `fleet-no-lte` | 0††† → 0††† | 92.31-99.38 → 87.06-99.88 | 19-44 → 22-44 | 33.8-40.4 → 36.1-41.9 |
| `fleet-serial-only` | 2††† → 1††† | 84.69-100 → 69.62-99.69 | 44-48 → 43-48 | 25-58.5 → 47-55.2 |
| `fleet-smoke` | 2†† → 2††† | 99.06-100 → 97.5-99.94 | 89-95 → 88-95 | 68.6-75.6 → 48.8-72.7 |
| `pair-clear` | 3†† → 3 | 100 → 100 | 100 → 100 | 58.4-60.3 → 57.9-58.4 |
| `pair-link-cuts` | 3† → 2† | 99.93-100 → 100 | 100 → 95-100 |  |
| `pair-lte-only` | 3 → 3 | 100 → 99.95-100 |  |  |
| `pair-lte-swing` | 1†† → 1†† | 82.53-100 → 92.47-100 | 33-59 → 38-56 | 2-5.4 → 3-5.4 |
| `pair-mesh-satellite` | 1†† → 1†† | 91.29-100 → 83.29-100 | 21-100 → 69-100 |  |
| `pair-one-way` | 2† → 3† | 99.5-100 → 99.93-100 | 99-100 → 100 |  |
| `pair-satellite-cold` | 3†† → 3 | 100 → 100 |  | 0.8-0.9 → 0.7-0.8 |
| `pair-satellite-only` | 2† → 3† | 99.93-100 → 100 |  | 2.7-3 → 2.9-3 |
| `pair-serial-only` | 2††† → 2††† | 99.86-100 → 99.71-100 | 34-39 → 40-41 | 1.8-2 → 1.9-2 |
| `pair-serial-smoke` | 3 → 2† | 99.97-100 → 99.61-99.98 |  |  |
| `pair-six-links` | 2†† → 1†† | 99.07-100 → 97.79-100 | 91-100 → 96-100 | 45.3-69.3 → 35.4-67 |
| `pair-smoke` | 2† → 2† | 80.79-100 → 66.93-100 | 10-100 → 39-100 |  |
| `pair-smoke-fades` | 2† → 1† | 98.57-100 → 58.5-99.79 | 35-100 → 26-100 | 8.1-34.1 → 0.9-31 |
| `pair-tcp` | 3†† → 1††† |  |  | 57-59.4 → 53.1-56.3 |
| `pair-tcp-smoke` | 3† → 2† |  |  | 35.2-38.2 → 30-37.5 |
| `real-all-peers` | 0††† → 0††† | 0 → 97.26-98.74 | 0 → 62-88 |  |
| `real-fleet-no-lte` | 0††† → 0††† | 86.44-99.94 → 87.38-99.69 | 13-22 → 24-42 | 33.2-43.8 → 33.2-41.9 |
| `real-fleet-smoke` | 0††† → 0††† | 95-100 → 97.5-99.94 | 60-72 → 92-96 | 28.8-67.2 → 56.5-72.2 |
| `real-fleet-wifi` | 0††† → 1††† | 80.62-99.69 → 92.5-100 | 31-74 → 81-91 | 9.5-76.5 → 61.3-75.9 |
| `real-two-carriers` | 2†† → 1†† | 98.67-99.6 → 97.3-98.43 | 74-86 → 84-88 | 9.3-22.3 → 16.4-35.3 |

Nothing was repeated, reordered, corrupt or lost. 9ef4fe4 delivered late in nine runs. 32b98fd did in one: **1,676 commands**, up to 484 ms old, in
`fleet-serial-only` while the emulator stalled for up to 125 ms.

In the simulator, where no host stalls, these are the means of six report seeds:

| Scenario | Frames decodable, % | Target | Commands on time, worst pair, % |
| --- | --- | --- | --- |
| `real-fleet-smoke` | 96.6 | 96 | 100 |
| `fleet-smoke` | 96.3 | 96 | 99.99 |
| The same with one LTE cell of 60 Mbit/s | 96.6 | 96 | 99.99 |
| `real-fleet-wifi` | 89.9 | 88 | 100 |
| `real-fleet-no-lte` | 47.0 | 46 | 99.99 |
| `real-two-carriers` | 92.5 | 88 | **98.6** |

**P2 does not hold in every [drawn incident](../lab/README.md#incidents).** These draws ran on 89d5d29, which differs from 32b98fd only on radios with turns.

| Family | Draws | With late packets | Other misses |
| --- | --- | --- | --- |
| `lone-link`, `link-pair` | 20,000 | Commands 5, video 3, voice 1 | 213 with a gap over the bound, and 256 idle ones under 99.9%. Most of both have a radio with turns, where a rising delay can stop commands for 6 s. Status was wrong at times in up to 175. |
| `all-peers` | 50 | Commands 4, voice 3, positions 3 | The worst pair gets 94.4% of its commands on average. |
| `overload` | 50 | Video 1 | 14 under 99.9% of commands |
| `serial-radio` | 50 | 0 | 5 with a gap over 500 ms |
| `carriers`, `elastic`, `failover`, `mesh-fleet` | 50 each | 0 | The worst pair gets 97.0%, 99.98%, 99.99% and 99.81% of its commands on average. |
