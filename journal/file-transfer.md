# File transfer

*(Replaced: requests no longer pass through the store, so the slots are gone and the ledger stores offsets. See
[file-speed.md](file-speed.md).)*

## The problem

The bulk store delivers messages of up to 4 MiB exactly once, but only within their lifetime, and it forgets a message
when the receiving application acknowledges it. A file outlives both: its transfer can take hours, and a receiver that
is wiped at 90% needs bytes that were acknowledged long ago. Only the source file still has them.

## The sender keeps no state

These were compared by reasoning; only the last was built.

| option | why not |
| --- | --- |
| Post every chunk with an idempotency key, and call `retry` after an expiry | It needs no replies, but the sender never learns of a wipe, a hash mismatch or a full inbox. A retried chunk also arrives out of order. |
| Copy the file into a spool of the daemon | The command could exit early, but a file needs its size again in free space. |
| Pass a file descriptor to the daemon | It is lost when the daemon restarts, and a directory needs thousands. |
| The receiver answers each request with its offset | Chosen. |

With replies, an expiry, a kill of the command, a wipe of either store and a lost reply are one case: ask, and continue
at the answer. The cost is that a gap wastes the requests behind it, at most one window. The same `FileSender` runs in
the command, over HTTP, and in the daemon for the outbox.

A reply stream for each run would have used up the store's 256 finished epochs, and an interrupted run would have left
its replies unread for good. Hence 16 slots that are reused, each guarded by a lock file.

## Once, across a power loss

The order is: sync the contents, commit the ledger entry, rename, sync the directories, reply, acknowledge. An entry whose
partial file still exists means "not yet renamed", so there is no recovery pass. With the rename before the entry, a crash
between them would repeat a file that an application had already moved away.

The ledger is in the inbox, not in the state directory, so that a wipe of one does not separate the ledger from the
partial files. No offset is stored: bytes that were never synced belong to a request that was never acknowledged, and its
second delivery overwrites them.

`PowerLossTest` recovers from six disk images at each sync, and fails if the sync of the contents or of the ledger is
omitted. Its model makes all directory entries durable together, as ext4 does, so it cannot tell whether the right
directory was synced. That showed when a miscounted index omitted a directory's sync and nothing failed.

## Syncs for small files

Creating 1,000 files of 1,000 bytes on ext4, three runs each, on a busy machine:

| method | time |
| --- | --- |
| `fsync` of each | 0.90 to 1.17 s |
| One `syncfs` | 0.09 to 0.20 s |

`syncfs` also waits for every other writer on the file system, such as a video recorder. So a request with up to 8 files
and directories uses `fsync`, and a larger one `syncfs`. A request with 200 new files in one directory costs 4 syncs.

## The window

A fixed window cannot suit both a 64 kbit/s radio, which delivers 4.8 MB in a lifetime, and a mesh. The window is what
was answered in the last 8 s plus 512 KiB, and a request is an eighth of it. That needs no rate estimate, doubles each
round trip, and falls back by itself after an outage. No other value was tried.

Compression covers the whole request, so small files share a dictionary and their names are compressed too. zstd gets an
output buffer 1/32 smaller than the input, and its failure is the test of whether it pays.

## Knowing that a file in the outbox is finished

The daemon deletes what it has sent, so sending a log that a quiet writer still has open would lose the rest of it.
inotify reports a close, but knows nothing of writers that opened the file before the daemon started. A read lease is
refused exactly while a writer exists, so it decides, both before the transfer and before the deletion. It needs ownership
or `CAP_LEASE`; without either the file is refused (see dependency-review.md).
