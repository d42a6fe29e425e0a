# The bulk store

Measurements are single runs of `bulk_benchmark` on three cores of a busy, shared AMD EPYC virtual machine with ext4.
Differences of a fifth or less in CPU or throughput are within its noise.

## Page size

Problem: the design called for large pages, because SQLite writes large blobs faster with them. The store also updates
a header, an epoch, a message row and a key in each commit, and each of those costs a whole page.

Bytes written by both nodes for each payload byte (`ru_oublock`), and the receiving store thread's share of a core:

| Page | 20 Mbit/s, 64 KiB | 2 Mbit/s, 3,000 B | 100 Mbit/s, 16 KiB, 40 peers | Unlimited, 256 KiB |
|---|---|---|---|---|
| 4 KiB (chosen) | 4.6, 5.4% | 33, 5.5% | 8.1, 18.8% | 4.7, 638 Mbit/s |
| 8 KiB | 7.0, 5.2% | 50, 7.4% | 13.4, 21.8% | 4.9, 489 Mbit/s |
| 16 KiB | 12.2, 6.8% | 72, 8.2% | 24.8, 21.8% | 5.6, 540 Mbit/s |

The first guess was 8 KiB, as a compromise. It was wrong: the smallest page wrote least under every load and was no
slower with large messages. CPU follows the number of commits rather than the bytes: 2 Mbit/s in small messages costs
as much as 20 Mbit/s in large ones.

## Fewer commits

Input from a peer first waited 20 ms for a commit, whatever it was. Letting acknowledgements wait 200 ms, so that they
join the commit of the next post, gave:

| Sender | 20 ms | 200 ms |
|---|---|---|
| CPU at 20 Mbit/s in 64 KiB messages | 4.2% | 3.9% |
| CPU at 83 small messages a second | 4.9% | 5.1% |
| CPU of one of 40 senders, 16 KiB | 1.7% | 1.1% |
| Bytes written for each byte, 40 senders | 8.1 | 6.2 |

The expectation was a large gain everywhere. There is one only where posts are far more than 20 ms apart; at higher
rates the acknowledgements presumably already joined the posts' commits. What remains is one sync for each post and one
for each acknowledgement by the reader, which the API promises. A client with small records should batch them.

## Writing a payload once

Problem: a gateway's store wrote 3.2 bytes for each byte stored, and fell behind when real-time threads took the CPU. SQLite
writes a payload to its log, reads it back, writes it to the database, and reads it again to delete it.

| Option | Verdict |
|---|---|
| A file for each message | A sync for each file and one for the directory, where 40 peers now share one commit |
| Append-only segments | One expired message pins a segment, so it needs compaction |
| One file of 32 KiB slots, with a bitmap in the database (chosen) | One more sync for each commit. Slots are reused, and free ones become holes. Existing rows stay valid, so the migration copies nothing. |

Only the last was built. Three alternating runs on four cores of a busy machine; bytes written are for both nodes together,
so 2.0 is the least possible:

| Load | Before | After |
|---|---|---|
| Unlimited, 4 MB | 530-603 Mbit/s, 4.2 bytes | 2,237-2,447 Mbit/s, 2.1 bytes |
| Unlimited, 256 KiB, keys | 516-571 Mbit/s, 4.7 bytes | 1,083-1,568 Mbit/s, 2.4 bytes |
| 100 Mbit/s from 40 peers, 256 KiB, keys | Receiver 9.5-11.4% of a core | 5.9-7.2% |
| 20 Mbit/s, 64 KiB, keys | 4.6 bytes, receiver 4.8-5.4% | 3.5 bytes, 4.5-6.6% |
| 10 peers, 64 KiB, with real-time load of 80% on two of the cores | 297-386 Mbit/s | 489-501 Mbit/s |
| The same on all four | 45-50 Mbit/s | 75-92 Mbit/s |

Messages below 24 KiB gain nothing, and with keys [cost more](bulk-identity.md). Below 2 Mbit/s for each peer the sender's
fragments are smaller than a chunk, and would all have stayed in the database, so the receiver joins them for up to 2 s. Its
gain was not measured by itself.

A real gateway confined to one core, with 30 peers, 20 video streams and 100 GB an hour offered, consumed 50, 74 and 79 GB an
hour before and 90, 68 and 83 after. Its store thread fell from 0.27-0.29 to 0.19-0.22 cores. That core is saturated, and the
runs are too noisy to rank. In a profile of the store thread, the syncs that the API promises are the largest part.

## Recovery from errors

Problem: after a failed commit, the watermarks and totals in memory are ahead of the disk.

Undoing each change would need a second path for every operation, and one that seldom runs. Instead any SQLite error
destroys the connection and everything derived from it, resets every session, and opens the store as after a crash.
The crash test therefore covers error recovery too. The price is that bytes in flight are sent again, so a full disk
must not reach this path on every post: admission checks the free space first.

A kill can leave a commit in the log that was written but not synced. The next run sees it, and could confirm a
repeated key on its basis before a power loss removes it. The store therefore checkpoints when it opens, and its first
step always commits.

## A full file system

Deleting a message needs room in the log, and emptying the log needs room in the database, so a store on a full file
system cannot drain by itself. A 2 MiB reserve file provides that room. It covers a log of 1 MiB, which is why the
checkpoint threshold is that low. A reserve of 4 MiB with a 2 MiB threshold was considered, but the store would then
refuse everything on a file system of less than about 9 MiB. If another program also takes the reserve's space, the
store is unavailable until space is freed.

## Checksums

A damaged store is now [repaired](bulk-repair.md) rather than only set aside.

SQLite verifies the structure of its pages but not their contents, so a flipped bit in a payload or a watermark would
be served. Each chunk, message row and epoch has a CRC. A full check at start was rejected because its time grows with
the backlog. As a result a store can run, and write, for a while before it reads a damaged row; a first version of the
corruption test expected the quarantined file to be byte for byte the damaged one, and failed for this reason.

## What the tests can detect

The random test and the crash test passed at their first run, which says little about either. Defects were then put in
on purpose:

| Defect | Detected by |
|---|---|
| One sync does nothing, on either node | The crash test (kept as `BulkCrashMutationTest`) |
| The sender deletes a message when it is delivered, not when it is acknowledged | 67 of 100 seeds |
| The sender ignores skipped ranges | 63 of 100 seeds |
| A retry does not wait for the receiver's confirmation | 35 of 100 seeds |
| Nothing is synced when the store opens | The crash test with a kill before the power loss, on both nodes |

The last defect took three attempts to insert. Removing the checkpoint at opening went undetected, and so did also
removing the first step's commit, because the first maintenance step then wrote and synced. The checkpoint's own
purpose, rewriting pages after a failed sync, has no test: the memory volume does not model that.

The memory volume drops or keeps each unsynced write whole. It does not tear a write, and it treats the creation and
deletion of a file as durable at once.

## The benchmark with the chosen store

`cmake --build --preset release --target bulk_benchmark` builds a program that joins bulk services in one process,
without the engine or HTTP. Each range is from three runs on four cores of a busy AMD EPYC virtual machine with
ext4. CPU is the store thread's share of one core.

| Load | Arguments | Result | Bytes written for each payload byte |
| --- | --- | --- | --- |
| 20 Mbit/s in 64 KiB messages | `--keys --rate-mbit 20 --messages 200` | Sender 2.6-4.0%, receiver 4.5-6.6% | 3.5 |
| 83 messages a second of 3,000 bytes | `--keys --rate-mbit 2 --bytes 3000 --messages 300` | Sender 4.7-6.2%, receiver 5.8-6.9% | 37 |
| 100 Mbit/s from 40 peers, 16 KiB | `--keys --senders 40 --bytes 16384 --messages 4000 --rate-mbit 100` | Receiver 23-25% | 6.7 |
| Unlimited, 4 MB | `--bytes 4000000 --messages 150` | 2,237-2,447 Mbit/s | 2.1 |
| A backlog of 1,000,000 messages (one run) | `--backlog --streams 50 --bytes 100 --messages 1000000` | Drained after 224 s, in 28 MiB of memory and 169 MB of disk | |
