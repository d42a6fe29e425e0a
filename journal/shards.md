# Shards

One data-plane thread saturates at 1,000 peers and 40 streams: it used 0.92 to 0.93 cores at 9ef4fe4, and its link writer 0.8.
[Benchmarks](earlier-figures.md#performance) has the runs.

## Roofline

That load is 57,000 received and 62,000 sent datagrams a second. On such a host a send costs about 6 µs, and a receive with its
decryption and a TUN write about 3 µs. That is 0.55 cores before the engine and the store (0.24), so a target of 0.85 needs
fewer sent datagrams, which shards do not give. At 200 peers, the data plane's profile had 26% in `sendmsg`, 7% in `recvmmsg`
and 45% in our code, where no function exceeded 2.1%.

## Options

| Option | Judgment |
| --- | --- |
| One engine whose peers' passes run in parallel | Not built. Relays, groups and links would need locks. |
| **A whole engine for each shard, and tasks between them** | Kept. One shard is the simulator's code, and tests run several on one thread. |
| One thread that reads the sockets and passes on each datagram | Not built. A `SO_REUSEPORT` program steers by session index without a copy. |
| A TUN queue for each shard | Not built. The [ingress clock](ingress-time.md) needs one reader, and a gateway reads few host packets. |

An initiation does not name its sender in the clear, so it usually costs a sixth scalar multiplication, on the wrong shard.

## Results and wrong guesses

- Three shards took as much CPU time as one with its write threads: 2.28 to 2.44 cores against 2.35 to 2.42.
- With 200 streams on three cores, two shards gave 42 to 62% of frames against 6 to 20%, and the store no longer starved.
  Both were saturated, and they missed 41 to 49% of commands against 14 to 18%. That version also had the
  [new deadline rule](deadline-rule.md), whose repair window is narrower, so the loss cannot be assigned to either change.
- A pass with a backlog now reads 128 messages instead of 512. One later run missed 16% of commands, and delivered no
  video. It also had new rate control and a disturbed host, so this change has no figure of its own.
- **Each shard at first spaced its passes only above 0.3 cores.** Three shards then took 0.66 cores for 100 peers, where one took
  0.36 for 200. The threshold is now divided among them.
- One shard against three, in three alternating runs of a123875 with 40 streams: 0 to 40% of frames against 78 to 100%, and
  10 to 27% of commands missed against 0.1 to 15%. The virtual CPUs waited 1.4 to 5 s for the host in each second, so only
  the order means anything. Five shards with 200 streams missed 90% of commands on that host.
- In several runs, with one shard too, some peer got no command within 6 s of the restart. The cause is not known.
- ThreadSanitizer reported nothing for three shards with 18 peers, video, bulk, a handshake flood and a restart.

## Overload

A saturated gateway missed a quarter of its commands and broke every stream. [Results](earlier-figures.md#performance) has the outcome.
A slow CPU was emulated by a busy wait for each received message.

- **The timer deferral held commands.** They leave from timers, which a backlog postponed by up to 20 ms, and the deadline rule leaves
  17 ms at a round trip of 70 ms. Timers now run, and liveness and retransmission timeouts allow for the backlog's age.
- **Senders cannot see a socket's backlog**, because delays end at the kernel's timestamp. `HostCapacityEstimator` gives the allocator a
  second capacity. A backlog starts it and busy time does not: a node that is busy sending would refuse video and gain nothing.
- Those two were measured only together, in one pair of runs (70 peers, 45 streams, 45 µs): 5,287 to 14 of 21,070 commands missed, and 85%
  to 99.5% of started frames complete.
- **Wrong guess: refusing streams ends an overload.** With 200 streams on two shards, two of three runs delivered no frame and stayed
  saturated. A trace showed no video and 2.5 times the usual urgent traffic, presumably the probes of peers whose acknowledgements waited
  in the backlog. A backlog of 100 ms now drops datagrams older than 15 ms. By itself: 0-19% of frames to 16-35%, and 77-3,031 missed commands to 15-276.
- The allocator counts those drops as load, so a deep overload takes about 2.5 s to end.

## CPU time

At 330 peers, about half of the data plane is our code, where no function exceeds 2%. Over a quarter is `sendmsg`, of which over a third
is the interrupt that wakes the benchmark's forwarding CPU. About 41,000 of the 52,000 datagrams sent each second are commands: 6,800 of them,
sent six times for a miss ratio of 1e-6 at 10% loss. So acknowledgements are not the bottleneck. Three runs each, 1,000 peers and 40 streams:

| Change | Cores | Judgment |
| --- | --- | --- |
| None (ab88f6a) | 2.38-2.53 | |
| A pass's small writes made consecutively | 2.23-2.32 | Kept. |
| That and link-time optimization | 2.24-2.32 | No gain. |
| That and a miss target of 3e-5 (45,000 datagrams) | 2.07-2.22 | Not kept: it spends the commands' margin on every link. |
| Prefetching a connection's 9 KB before its pass | | No change of user time against kernel time in one pair of runs. |

A restart's missing commands did not recur after the new rate control: 20 of 21 restarts took under 2 s, and one 2.05 s. ThreadSanitizer
reported nothing at d7753b0 for three shards with 40 peers, 24 streams, bulk, a handshake flood and two restarts.

One TCP flow is 14 to 17% slower than at 9ef4fe4 (medians of two sets of three runs). The changes above are not the cause: 2.64 Gbit/s
with them and 2.61 without, in five alternating runs. It was not profiled. *(Since done: see [speed](speed.md#one-tcp-flow-again).)*

## Long passes

The profile is flat because each function takes the first cache miss on another object of a peer: 78% of `OutboundFlows::run_pass` was two
loads. A peer has over 14 KB of state, and with a pass every millisecond it was loaded for one or two packets. A `sendmsg` took 9 µs.

Runs on the shared machine differed by more than any one change. So one daemon switched between the variants every 137 ms, and summed
its data plane's CPU time for each. Its virtual CPUs lost much time to the host, so these two runs say nothing about commands.

| Variant, one shard | Cores, 250 peers | Cores, 200 peers |
| --- | --- | --- |
| A pass every 1 ms | 0.409 | 0.348 |
| The same, prefetching the peer, its connection and its paths | 0.392 | 0.343 |
| 2 ms | 0.406 | 0.349 |
| 3 ms | 0.379 | 0.315 |
| 4 ms | 0.342 | 0.274 |
| **4 ms, prefetching** | 0.332 | 0.256 |

A command's six copies are 2.5 ms apart, so a 4 ms pass would lose some. Those due before the next pass now leave together, as separate
datagrams of one `sendmsg`. A link that loses adjacent datagrams together then gives about four independent chances; that was not measured.

On a machine that ran nothing else, with 1,000 peers. Only the first two rows alternated, with two runs each.

| Version | Cores, 40 streams | Frames, 200 streams on 3 cores | Commands missed there | Their median age, ms |
| --- | --- | --- | --- | --- |
| 67b5c6c | 2.24-2.39 | 34-38% | 9-29 | 38 |
| Long passes, prefetching, and a shard on every CPU | 1.69-1.75 | 94-100% | 25-2,596 | 41-45 |
| **Commands leave before the sockets are read** (2649b29, three runs) | 1.95-2.06 | 97-99% | 2-56 | 39-40 |

- The second row also has a B-tree of timers, 64 coalesced flows and three early exits in a pass, none measured alone. Its worse run had a disturbed host.
- A quarter of the CPUs had been kept free twice: by the shard count, and by the estimator's target of 75%. Two shards on two cores now carry 66% of
  the frames, so long passes about doubled the capacity, and the third shard gave the rest.
- Sending commands first costs 4,000 more sends a second and up to 0.3 cores, because an earlier first copy spreads the six over more passes.
  That is from separate sets of runs. It is kept, because commands matter more.
- **Huge pages for the heap** gave 0.42 and 0.43 cores against 0.43 and 0.44, which is within the noise.
- **Pings outnumber acknowledgements:** 2,400 against 1,900 a second at 300 peers, because one lost acknowledgement starts a ping every 12 ms for a
  round trip. An interval of 50 ms on a peer's only path removed 9% of all simulated packets. On 600 lone links it changed the worst pair's commands by
  -0.0010 ± 0.0011 and video by -0.011 ± 0.015, so it was not kept.

The roofline with 40 streams is now about 1 core before the engine: 0.4 for 45,000 sends, 0.2 for receives and TUN writes, and 0.4 for the store and the API.

## Late commands

One run of 466fcf2 with 2,000 peers counted 75 late commands. That did not recur, even in one run before the changes below, so the cause is not
proven. The age was already checked immediately before each TUN write. Reading found these ways for a node's own load to count as the link's:

| Fault | Fix |
| --- | --- |
| All frames of a pass had its start time, however long it took. A receiver takes a lasting wait for delay or jitter. | Timers run in slices of 64, each with its own time, and each is sent before the next. |
| A batch of 128 handshakes held every reply and command. | A socket's batch ends after 2 ms. |
| The reference delay timed a rise by when frames were processed, so a backlog stretched a short one. | It uses their arrival. |
| One of the two liveness checks, and the overdue ping, ignored the backlog's age. | Both allow for it. |

The benchmark may also have been the cause: its sender could be preempted, and its own link delay was not measured. Both are fixed.

ThreadSanitizer reported nothing at 2649b29 for three shards with 110 peers, video, bulk, a handshake flood and two restarts.
