# The namespace lab

All figures come from one 32-CPU virtual machine that ran builds and simulations on its other CPUs.

## Cleanup

Named namespaces and a list of process ids need a cleanup step, which SIGKILL skips. Instead, the network namespaces are
held only by descriptors, and the emulator is the first process of a PID namespace, so the kernel removes both. Only the
disks need code. Two processes watch each other, and the survivor removes them. `CleanupTest` kills each in turn.

## The emulator's priority

The first version ran at nice -20. On `fleet-smoke` with 4 CPUs it used 0.37 cores, yet ran over 5 ms late 326 times in
8 s, and no command arrived on time. `schedstat` showed 2.0 s of run-queue wait in 3 s while the CPUs were half idle. I
first suspected autogroups. The cause was that each daemon's data plane is `SCHED_FIFO`, so every delivered packet woke a
thread that preempted the emulator.

| emulator | stalls in 8 s | commands on time |
| --- | --- | --- |
| nice -20 | 326 | 0 |
| `SCHED_FIFO` 10 | 18 | 0.982 |

The starved runs also had late packets: 248 commands, up to 1,056 ms old. The checker regarded the fast links as alive,
and the daemons presumably measured them as slow. So a heavily stalled run can raise `late_count`.

## Batching wake-ups

At 40,000 packets a second, a profile put 33% of the emulator's time in `write`, 14% in `epoll_pwait2` and 12% in `read`.
A minimum of 250 µs between polls, in three alternating 6 s runs on 4 CPUs:

| loop | emulator cores | stalls |
| --- | --- | --- |
| wake at each event | 0.894, 0.866, 0.892 | 12, 18, 16 |
| at most every 250 µs | 0.776, 0.789, 0.773 | 20, 16, 14 |

It saves 0.1 cores, and stays. I expected fewer stalls too, which was wrong: the 4 CPUs were 94% busy. With 6 CPUs, a
10 s run at 48,500 packets a second used 0.82 cores and had 3 stalls, the longest 10.5 ms.

The link models and checkers are one thread. That is the limit of the emulator. *(Replaced: the system calls were the limit; see
"Threads for all system calls".)*

## Idle polling

| case | without | with |
| --- | --- | --- |
| TCP over a 500 Mbit/s link: goodput, longest lag | 394 Mbit/s, 4.6 ms | 461 Mbit/s, 2.4 ms |
| `fleet-smoke`, 4 CPUs, 8 s: stalls | 18 | 48 |
| `fleet-smoke`, 6 CPUs, 10 s: stalls, emulator cores | 3, 0.82 | 3, 0.76 |

Each cell is one run. The gain is small and uncertain, and the loops occupy every CPU, so `--idle-polling` is off by
default.

## Packet timestamps and the wall-clock error

The shim first shifted the timestamps in `recvmsg` as well. The daemon also reads timestamps from a shared-memory ring,
which no preloaded library can change, and it converts both kinds with a direct system call. So all packet timestamps
stay true. A `step_wall_clock` event therefore tests the store and the logs, but not that conversion.

## 1,001 daemons

A fleet of 1,001 daemons with four links each and light traffic ran on 4 CPUs: 54 s in total for 5 s of traffic, 42,000
packets a second, 0.84 cores for the emulator and no stall. With a stand-in for the daemon, the largest part of the
start (19% of all samples) was each child closing the emulator's descriptors at `exec`.

## A thread for deliveries

When LTE returns for half of `fleet-smoke`, its buffers release about 6,200 packets at once. The one thread then fell behind on
every link, and commands missed although the simulator showed none. Fleets of more than 16 nodes now deliver through the
daemon's `WriteThread`. *(Replaced by the next section.)* One run each, on 12 CPUs:

| deliveries | cores of the main thread | longest lag | stalls | control on time, worst drone |
| --- | --- | --- | --- | --- |
| on the emulator's thread | 0.82 | 10.8 ms | 12 | 0.9975 |
| on their own thread | 0.62 | 5.4 ms | 2 | 1.0 |

## Threads for all system calls

With deliveries on their own thread, the main one still took 0.63 cores for the 43,000 packets a second of `fleet-smoke`, which
puts its limit near 70,000. In the simulator the same models and checkers take a few microseconds a packet, so the rest was
reads, sends and polls.

| Option | Verdict |
| --- | --- |
| A thread for each medium | Not built. The mesh carries most packets, and the checkers and events would need locks. |
| io_uring for the TUN devices | Not built. It saves the entry into the kernel, but a write also delivers the packet and wakes a daemon, on the same CPU. |
| **Workers own the descriptors of some nodes, and pass batches of calls to and from the main thread** | The models stay on one thread, and stay the simulator's. |

Three details keep the measurements true:

- A worker takes the send time itself, just before the call. The main thread's time would add the wait between the threads to
  every age, and make packets look late.
- It reports the send before it makes it, in a queue that the main thread empties before it checks an arrival.
- A packet enters its medium at the time when it was read, unless the main thread has already passed that time.

One run each, on 10 CPUs of a machine with a load average of 24:

| Load | Packets a second | I/O threads | Cores | Lag at p99.9 | Longest lag |
| --- | --- | --- | --- | --- | --- |
| `fleet-smoke`, before | not recorded | 1 for deliveries | 0.63 and that thread | not measured | 4.6 ms, main thread only |
| `fleet-smoke` | 42,800 | 3 | 1.61 | 1.4 ms | 5.6 ms |
| `emulator_benchmark.py` | 253,800 | 3 | 2.52 | 3.6 ms | 8.6 ms |
| `emulator_benchmark.py` | 253,800 | 5 | 2.95 | 1.5 ms | 3.3 ms |

The threads cost CPU at a low rate, because each wakes 4,000 times a second. Small fleets still use none.

**Wrong guess: real daemons could supply the test load.** Twenty-four of them used 8 cores to offer 64,000 paced packets a
second. The benchmark's nodes therefore send UDP straight onto the medium.

**Serial ports need their own thread.** At first a node's worker had all of its devices. In one fleet run of four, everything then stopped for 0.8 s.
Sampling `wchan` in another run showed the post's worker in `__flush_work` 0.4% of the time: a read from a pseudo-terminal waits for a kernel
thread of normal priority, and compilers were using the same CPUs. That this caused the long stall is likely, but was not shown.
With the extra thread, three runs of the benchmark on five I/O threads had 0.9 to 1.1 ms at p99.9, and `fleet-smoke` had 1.1.

## Capacity with I/O threads

The link models and checkers run on one real-time thread, and `--io-threads` further ones make the system calls. On ten CPUs of a
shared virtual machine (AMD EPYC):

| Load | Packets a second | I/O threads | `lab.cpu_cores` | `lab.p999_lag_ms` |
| --- | --- | --- | --- | --- |
| `fleet-smoke` | 43,000 | 3 | 1.6 | 1.1 |
| `tests/system/emulator_benchmark.py KESTREL_LAB 250000 --io-threads 5` | 254,000 | 5 | 2.1 to 2.4 | 0.9 to 1.1 (three runs) |

In 30 s streams of `tests/system/media.py` at 4 Mbit/s and 30% loss, all 900 frames of each video format and all 1,501 Opus packets were identical
to a local decode.
