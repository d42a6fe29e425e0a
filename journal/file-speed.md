# The speed of file transfer

## Problem

`kestrel send` of 1 GB over an unshaped link took 26.6 s, and `rsync --fsync` through the same tunnel 2.9 s. The target
was 1.5 times rsync.

Method: two daemons on one veth pair, random data, four cores for everything, and one ext4 disk for both nodes. Compilers
ran on the other cores of the machine, and rsync itself varied from 2.1 to 4.1 s, so versions were run in turn. CPU time
is from each thread's `schedstat`.

| Thread | CPU s for 1 GB, through the store | Without the store | At the end | rsync |
| --- | --- | --- | --- | --- |
| Command | 7.1 | 2.3-2.8 | 1.8-2.0 | 0.9-1.3 |
| Sender's API | 2.7 | 0.8-1.2 | 0.7-0.8 | |
| Sender's store | 10.7 | | | |
| Sender's data plane | 3.3 | 1.7-2.1 | 1.6-1.7 | 1.8-2.6 |
| Receiver's data plane | 2.4 | 1.6-1.9 | 1.4-1.5 | 1.8-2.0 |
| Receiver's store | 9.6 | | | |
| Inbox | 4.0 | 2.4-2.7 | 2.0-2.1 | not measured |
| GB written | 5.35 | 1.01 | 1.01 | |

## Roofline

The stages are a pipeline, so the slowest one bounds the time, and so does the sum over four cores.

| Stage | Seconds for 1 GB |
| --- | --- |
| The disk: `dd conv=fsync` | 0.9-1.1 |
| SHA-256 at 1.46 GB/s, at each end | 0.7 |
| Each data plane, as for TCP | about 1.8 |
| The inbox: the hash, plus 0.8 to copy into the page cache | 1.5 |

So the floor is the data plane's 1.8 s. Five writes of each byte take 5 s on this disk at no CPU cost, and three take 3 s.

## Options

Only the last was built. The others were judged by the table above.

| Option | Writes | Why not |
| --- | --- | --- |
| A store that writes payloads once | 3 | 3 s of disk before any sync, and a drone's flash still takes every log twice. |
| Messages that the store writes but does not sync | 1 to 3 | Every recovery rule of the store gains a case, for one client. |
| A second store on a volume in memory | 1 | It keeps SQLite's share of 20 CPU seconds. |
| TCP through the tunnel | 1 | It needs a listening port, and has the wrong class. |
| Requests in memory, beside the store on the engine's channel | 1 | Chosen. |

The store added no guarantee. A file is confirmed by the receiver's reply, after its own sync, and until then the source
is the durable copy. The sender already recovered from the loss of any message. Without the store, the 16 slots and their
lock files, the polling of message states, the reply timeouts and the cleaner of old streams all went, and a node with a
full disk can empty its outbox.

The store did provide three things, which had to be replaced:

- **Flow control.** Each reply carries a window, half of what is left of 32 MiB, and a request beyond the limit is dropped
  and answered with an empty reply. With the receiver's disk frozen for 12 s under 20 commands, its daemon peaked at
  57 MiB, and 17% of 160 MB was sent twice.
- **A second delivery after a power loss,** which overwrote an unsynced tail. Without it a torn tail would fail the hash, and
  a 5 GB file would start again. The ledger now has each partial file's synced size, for one more sync of 1 ms in a batch.
- **A queue.** A sender keeps at most an eighth of its window in the daemon, and is woken when the engine takes a request.

The costs are two bytes for each eight packets, and that the store's counters no longer include files.

## Each change's own gain

Leaving the store, with batches, took the time from 26.6 s to 4.2-5.4 s. Each further row removes one change from the
final version. Five runs each, in turn.

| Version | Median s | Range |
| --- | --- | --- |
| rsync | 3.36 | 2.59-3.88 |
| Final | 3.55 | 2.90-3.85 |
| Two syncs for each request of 256 KiB, instead of for each batch of 4 MiB | 9.78 | 8.87-12.31 |
| The command waits for the response to each post | 4.57 | 3.82-5.16 |
| The command allocates its read buffer for each record, and grows each body | 4.27 | 3.40-4.95 |
| No `sync_file_range` after each megabyte | 3.85 | 3.38-4.14 |
| Batches of 8 MiB | 3.52 | 3.48-4.03 |

`bench/run --filter '^send'`, which gives each tunnel and each load one core, then measured 3.36 s (3.18-3.85) against
rsync's 2.53 s (2.37-2.53), and 22.2 s (19.2-25.3) for the version with the store. The worst run is 1.52 times rsync's.

One run each of other inputs:

| Input | Through the store | Now | `rsync -S --fsync` |
| --- | --- | --- | --- |
| 500 MB of log text | 8.5 s | 3.0 s | 2.0 s |
| A sparse file of 2 GiB | 17.6 s | 5.6 s | 11.7 s |
| 2,000 files of 200 kB | 10.2 s | 1.7 s | 2.8 s |
| 20,000 files of 1 kB | 3.7 s | 3.0 s | 14.0 s |
| 200 MB on four links at 30% loss | 39.7 s | 38.4 s | |
| 150 kB on the radio alone | 27.3 s | 27.1 s | |

## Wrong guesses

- **The disk is the next bottleneck.** I started writeback early and saw no gain, and on tmpfs the time was the same. Timing
  the sender's states showed it: the command was "busy" for 4.0 of 4.4 s, on 2.9 s of CPU. It waited for the daemon after
  every post. Early writeback paid only once that was fixed, and only by the megabyte: a call costs 0.3 ms at 256 KiB.
- **A thread for each post** overlapped that wait, and gained nothing (4.8 s before and after) for 0.7 s more CPU. Pipelined
  requests on a larger socket buffer did it with no thread.
- **A reused zstd context is cheaper.** On random data it raised zstd from 1.4% to 3.5% of the profile. I did not find out why.
- **Skipping compression after a failure** saved 0.15 s of CPU and no time (3.49-3.62 s against 3.27-3.56 s), so it went.
- **Ten seconds without a reply mean a silent peer.** A request takes 11 s on the radio. The timer now restarts with each
  byte that the engine takes.

## What is left

The inbox thread hashes, writes and syncs in sequence, which takes about 2.6 s. A thread for the hash would bring it to the
data plane's floor, but the four cores are then the limit: all threads total 8 CPU seconds. Compressible data is limited by
zstd's level 3, which is the right choice on every real link.

## Large and small files on four lossy links

[Benchmarks](../docs/benchmarks.md) compares `kestrel send` with rsync. `sudo python3 tests/system/file_benchmark.py ARGUMENTS` sends random data on the four links of
`scenarios/pair-smoke.toml`, which deliver 50.4 Mbit/s at 30% loss. Each row is one run on four shared cores of an AMD EPYC virtual machine, with ext4.

| arguments | time | goodput | peak memory of sender, receiver |
| --- | --- | --- | --- |
| `5e8` | 92 s | 43.7 Mbit/s | 28 MiB, 27 MiB |
| `5e8 --faults` (five kills, a wipe and a 30 s outage) | 139 s | 28.8 Mbit/s | 40 MiB, 39 MiB |
| `1000 --count 10000` | 4.6 s | 17.2 Mbit/s | 26 MiB, 27 MiB |
