# Speed and scale

All figures are from a KVM guest (AMD EPYC with VAES, Linux 7.3) whose cores also ran compilers at a lower priority.
Identical runs differed by up to 25%, so only figures from one table row or one alternating run are comparable.
[Benchmarks](../docs/benchmarks.md) has the method and the current figures.

## One TCP flow over two links

Each row is one run under `perf`, with the changes above it. Shares are of both data-plane threads.

| Change | What the profile showed | Gbit/s | CPU s per Gbit |
| --- | --- | --- | --- |
| None | | 1.86 | 0.83 |
| `memcpy` for packets | 9% in `append_packet`: with g++ 12, `std::ranges::copy` from const bytes is a byte loop | 3.16 | 0.51 |
| ipsec-mb for AES-GCM | 29% in OpenSSL 3.0, which does not use VAES; 11% afterward | 4.48 | 0.37 |
| A checksum with 128-bit vectors (reverted) | 5.9% before, 7.7% after | 4.60 | 0.37 |

The gain in the second row is larger than its 9% explains. Runs without `perf` put the first row at 2.0 to 3.0 Gbit/s.

ipsec-mb exists only for x86-64, and is used only on a CPU with VAES and AVX-512. It costs 3.8 MiB of resident library
pages, and a second cryptographic library. A test compares it with OpenSSL at every size up to 2,100 bytes.

Wrong guesses:

- **The vector checksum** took 66 ns for 1,380 bytes in a loop of its own, and the scalar one 42 ns.
- **Link-time optimization** was expected to gain 15%. In three alternating runs it gave 5.41 Gbit/s against 5.18 with
  `stripe`, and 2.56 against 2.53 with `fec`. That is within the noise, so it is off.
- **`std::pmr`'s pool** was a suspect, but took about 1%.

## 64-byte UDP

The kernel took 72% of the data plane's time: one `read` and one `writev` for each packet. The largest function of our
own, at 7%, was `get_gap_timeout`, which scanned the whole reorder gap for each arriving packet. It now resumes where it
stopped. The rate is near the limit of iperf3's one core, so that change has no figure of its own.

## A gateway with 1,000 peers

The lab cannot run this case. The simulator counts 148,000 link packets a second, and the lab's emulator manages about
50,000. `bench/gateway` therefore lets the kernel forward and drop the packets, at the price of having no link delay.

At 200 peers and 16 streams the data plane already used 0.59 cores, 73% of it in the kernel and mostly inside writes.

| Option | Judgment |
| --- | --- |
| Shard the peers across threads | Not tried. The links' schedulers, relays, multicast and the handshake budget all span peers. *(Replaced: [shards](shards.md).)* |
| At least 200 µs between passes above 0.3 cores | Kept. 0.59 to 0.47 cores at 200 peers, in one run each. |
| A thread for `sendmsg` and one for TUN writes above 0.8 cores | Kept. At 1,000 peers they take 0.55 cores from a thread that needs 0.8 without them. |
| Flat tables for sessions and neighbors | Kept. The node-based ones took 5% at 1,000 peers. Not measured alone. |

What remains on the data plane is mostly cache misses, spread over the objects that one peer's pass reads. No function
exceeds 3%.

The write threads also started under TCP, where they were a poor trade. Medians of three runs:

| Packets in a batch | Least pass interval | Write threads | Gbit/s | CPU s per Gbit |
| --- | --- | --- | --- | --- |
| 128 | 200 µs | no | 4.19 | 0.41 |
| 128 | 200 µs | yes | 5.02 | 0.47 |
| 512 | 200 µs | yes | 5.06 | 0.45 |
| 512 | 500 µs | yes | 3.77 | 0.39 |
| **512** | **500 µs** | **no** | 4.55 | 0.34 |
| 1,024 | 900 µs | yes | 3.06 | 0.40 |

The second row needed 0.124 of wireguard-go's CPU time, against a target of 0.125. So when writes average over 8 KiB,
the data plane keeps them and waits 500 µs. Otherwise it waits 200 µs, because a late pass leaves a serial port idle.
*(Replaced: 1 ms; see the section on a busy post.)*

### Three collapses that were the benchmark's

- The first full run delivered 54% of the commands and no video. A veth pair runs the receiver's network stack and
  wake-up inside the sender's call, so the gateway's link writer was saturated, 48% of it in wake-ups. Receive packet
  steering now moves that work to the peers' cores.
- The store received 4 GB an hour. Its thread was runnable but waiting 90% of the time, because it shared one scheduler
  group's weight with the 1,000 peers. They now have separate sessions.
- At 200 streams, most commands seemed lost. The Python processes that read them were saturated by generating video.

### The store

With its own session, on four cores that other jobs also used, the store's thread still waited 70% of the time, and 20 GB
an hour arrived. It seems to stay on the real-time thread's core while no other core is idle. With the three real-time
threads pinned apart from it, it stored the full 100 GB an hour with 0.4 cores. A later run on quieter cores did so
without pinning.

It read 4.4 bytes and wrote 3.2 for each byte stored. In one trial, a page cache of 32 MiB instead of 2 MiB halved the
reads, and the consumer kept up (101 GB an hour, against 79 in a run that also had a handshake flood).

### Handshake floods

A flood with a valid MAC could spend the key agreement budget of unknown sources, which peers behind NAT need after the
gateway restarts. `SourceThrottle` limits failures for each endpoint and each address. At 20,000 bogus handshakes a second
the gateway made 11,259 useless key agreements in about 5 s; with the throttle, at 100,000 a second, it made 102.

## Vehicles and drones

In `fleet-smoke` the simulator counts about 870 wake-ups a second at the 90th percentile. Each costs about 60 µs with
cold caches, and 45% of that is in the kernel. No function of ours exceeds 2.1%, and a cheaper pass cannot gain much.
Letting timers run up to 1 ms late would merge some wake-ups, but would leave a serial port idle between frames, so it
was not tried.

## One peer in a thousand did not return

In two of about thirteen runs, one peer got no command for over 6 s after the gateway's restart, while the other 999 took
under a second. A restarted gateway answers an unknown session index with a hint, which prompts the handshake. But with
1,000 old and 1,000 new indexes of 24 bits, a few restarts in a hundred reuse one (arithmetic). That peer's frames then
failed authentication, got no hint, and it waited 60 s. The gateway now also answers a frame that fails authentication, if it
comes from another address than the session's peer. The cause was found by reading and fits the rate, but was not observed in
those runs. Answering every such frame was rejected: a corrupted frame would then have an effect.

## After the tuning of congestion control

In alternating runs on an idle machine, six each, `tcp-stripe` gave 3.1 to 3.8 Gbit/s at f4bee1a (median 3.4) and 2.5 to 3.4 at
eaae7b8 (median 3.1). `tcp-fec50` and `udp-1200-stripe` did not change beyond their spread. Seven more runs each, on a busy
machine, gave 4.15 and 4.04 Gbit/s, with 10% more CPU time for each Gbit. The profiles differ in no function but `check_saturation`
(1.1%), which runs only on a new path, so the rest is unexplained. In the first benchmark, on another machine, `tcp-stripe` was 4.0 Gbit/s and 1.66 times the baseline.

## Wake-ups and system calls of a busy post

The post in `fleet-smoke` made up to 75,000 system calls a second, and most passes found little to do. These runs use that
scenario with 12 vehicles instead of 40, so that it fits four cores. Cells are the median and range of three alternating
runs, for the data plane and its write threads. Other jobs used the same cores.

| Change, each alone | CPU ms a second | System calls a second | Context switches a second |
| --- | --- | --- | --- |
| None | 656 (643-657) | 32,800 | 2,770 |
| **1 ms between passes above 0.3 cores, instead of 200 µs** | 541 (404-559) | 24,400 | 1,220 |
| **One TUN write for each UDP flow in a pass** | 625 (615-694) | 28,900 | 2,880 |
| **The wall clock through the C library's own `clock_gettime`** | 620 (607-648) | 29,100 | 3,030 |
| All three | 523 (471-549) | 17,500 | 1,220 |

No command was missed in any run, and the video's share was 93 to 98% throughout. With these changes and the commands'
[kernel queues](kernel-queues.md), `bench/run` against 9ef4fe4 gave 8.9 µs for each packet of `udp-1200-stripe` instead
of 14.2, and 5.6 instead of 9.6 for `udp-64-stripe`, for both ends together. `tcp-stripe` gave 3.36 against 3.45 Gbit/s
in five alternating runs that spread over 3.1 to 3.9, and 3.25 against 3.60 in three others.

The whole `fleet-smoke`, which oversubscribes those four cores, was run three times in turn with 9ef4fe4. The post's data
plane made 24,000 system calls a second instead of 43,000 to 49,000, and took 0.60 to 0.64 cores instead of 0.64 to 0.84,
while it received more bulk. That version had other changes too, in the store and the engine. Vehicles did not change.

The longer interval leaves a radio idle for longer between frames. Eight further nodes with only a 64 kbit/s radio at 30% loss,
commanded at 50 Hz by the busy post, missed 29 commands against 19 in about 43,000 (six alternating runs each), and
their 99th percentile rose by about 3 ms. Credit for late passes in the radio's pacer might recover that, and was not tried.

What is left of the post's time: the engine and its libraries 42%, the store and the API 19%, writes to the lab's
pseudo-terminals 10%, `sendmsg` 7%, `recvmmsg` 5%, TUN writes 4%, and the daemon's own I/O code 3%.

Tried and removed, or not built:

- **Timers at most once a millisecond on a lightly loaded node** removed 3% of a drone's 750 wake-ups a second, and no
  measurable CPU time. Its wake-ups are mostly further apart than that.
- **Spacing the passes from 0.03 cores** raised a drone's wake-ups from 711 to 900 a second in one run: the thread wakes
  at the end of the interval, finds nothing, and sleeps again.
- **`sendmmsg`** was not built. It would remove about a third of the remaining calls, but only the entry cost of a call
  that is 7% of the time in all.
- A per-process `perf record` attributed 32% of the post's time to `finish_task_switch`. Sampling the cores instead gave about 3%.

## Link delay in the gateway benchmark

The kernel used for measurements has no `netem`, and the lab's emulator copies every packet. `bench/gateway` instead holds
forwarded packets in netfilter queues, reads only their ids, and releases each half millisecond's packets with one verdict. With
35 ms configured and 40 peers, the median command was 1.5 ms older than the youngest.

## A gateway on ten machines

These runs, of a version without shards and with `--delay 0 --rate 0`, used ten virtual machines of 8 cores, one for the gateway and nine for the peers, with wall clocks up to 10 hours
apart, an MTU of 1,500 and a round trip of about 2 ms. No command was late or repeated. Each column is one run.

| | 1 | 2 | 3 | 333 peers partitioned for 10 of 60 s | 200 streams |
| --- | --- | --- | --- | --- | --- |
| Commands missed, of 134,640 | **357** | 0 | 0 | 1 of 266,409 on the other peers | 8 |
| Video frames complete | 98.4% | 96.6% | 99.9% | 92.2% | **46.7%** |
| Messages consumed, GB an hour | 106 | 100 | 104 | 102 | 78 |
| Cores | 1.72 | 1.73 | 1.69 | 1.77 | 2.01 |
| Peak memory, MiB | 94 | 90 | 91 | 144 | 95 |
| First command after the restart, last peer, s | 0.88 | **over 6** | 1.03 | 1.04 | 1.49 |

In run 1 every machine missed 38 to 42 commands, which suggests one stall of the gateway's machine. The worst partitioned
peer missed 10.4 s of commands.

## One TCP flow again

The new rate control left one flow at 3.9 to 4.1 times wireguard-go, with neither data plane saturated. The flow was limited by its round trip,
which includes the pass intervals of both ends. Cells are three alternating pairs of runs.

| Pass interval with large writes | Gbit/s | With link-time optimization |
| --- | --- | --- |
| 500 µs | 2.63-2.90 | 2.92-3.26 |
| **250 µs** | 3.06-3.57 | 3.24-3.29 |
| 100 µs | 2.79-3.31 | 3.35-3.50 |

Link-time optimization stays off, because it gains nothing at 250 µs. Write threads gave 2.7 to 4.6 Gbit/s against 2.8 to 3.9 on a busy machine, for
15% more CPU time.

The checksum was the largest function of ours, at 72% of AES-GCM's time. With AVX2 it is 61%, less than expected: the vector loop is a quarter
of that, and the rest is in the short sums of headers and tails. The receiver's largest cost, a fifth of its time, is in the kernel's spin locks.
