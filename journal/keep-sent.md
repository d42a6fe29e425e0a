# Keeping sent files

## Problem

The outbox deleted a file one second after the peer had confirmed it. If the peer's disk then died, the file existed nowhere: with real daemons, a
wiped receiver got none of its files back. A drone usually has the space to keep them. The early deletion also caused
[LOSS6](bugs/loss6-writer-during-deletion.md).

The options below were compared by reasoning, and only the chosen ones were built.

## How the sender learns of a loss

| Option | Why not |
| --- | --- |
| A random id for each ledger | It misses a disk that was restored from an image, which has the same id. |
| That id and a commit count | The restored ledger's count passes the old one again. |
| Query every kept file after each restart of the peer | It is exact, but costs about 50 bytes a file at each restart, and is too costly to repeat for an inbox that is replaced under a running daemon. |
| Query only the newest file | It may have been sent after the loss. |
| A count for each run of the ledger | Chosen. |

A run has a random id, so no later run can raise the count of one that a restore has cut short. A query has 17 bytes for each run that a kept file
refers to, whatever the number of files, so it can be repeated each minute. A low count only makes files suspect. Each is then queried by its version id, and the peer's
ledger answers "duplicate" for those that it has.

The count advances at the release, not at the verification. The ledger's entry precedes the rename, so an image from between the two has
the entry and not the file. The release follows both, and now also says whether the peer still has the file. Before, a wipe between the confirmation and
the release went unnoticed.

## When a file is deleted

A timer alone fails in the main case: the post's disk dies, its replacement takes two hours, and the files have expired by then. A vehicle that boots the
next morning would also delete them before its first contact. So a file is deleted only when the peer has answered after its expiry. The cost is that the files of an
absent peer stay until space is short. The time is [the daemon's running time](bugs/clock-step-deletes-kept-files.md).

## Where the files are

| Option | Why not |
| --- | --- |
| Under their staged names, beside the unsent files | Each scan would list them, so an hour of small files costs quadratic time, and the directory never looks empty. |
| In the state directory | That is often another file system, so each file would be copied. |
| One flat directory, indexed by SQLite | FAT searches a directory linearly, and has 65,536 slots in one. SQLite opens by path, in a tree that users can write to. |
| Metadata in extended attributes | FAT has none, and the daemon cannot set one on another user's file. |
| Directories of 1,024 files, each with an append-only manifest | Chosen. |

Only renames touch a kept file, so it can be read-only and another user's. Memory is about 600 bytes for each directory, plus one map entry for each file with another link. No directory is appended to after
a restart or an error, so a torn entry can only be the last one.

Staging stays in front of the move. It needs no free space, so a full disk and `keep_sent_s = 0` behave as before. The staged name now includes the file's own,
which a crash used to lose. That crash is likely here, since a file stays staged for as long as a dead peer does not answer its release.

A lost file is sent from where it is kept. Moving it back to the outbox would have needed less code, but a hundred versions of `events.log` have one name,
and the mark of a possible repeat would not survive a restart.

## Space

Kept files must not cause an `ENOSPC` that would not have happened without them. A fixed floor is too low for a fast writer on a small disk, and the free space
is read only once a second. Leaving as much free as is kept scales with the harm, but alone it would refuse a 20 GB recording on a 32 GB card, so that part ends at a quarter of the disk.
An inbox on the same disk checks a file's whole size first, and would wait without ever lowering the free space. It therefore asks for an eviction.

## Hard links

A kept link of a user's log changes when the logger appends. If the user then deletes the original, the kept link is the last one and differs from what was sent,
which looks like a late writer. Sending it would disclose bytes that were never in the outbox. So the manifest records whether the file had another link when it was kept.
Links that are kept files themselves do not count, or a file that went to two peers would have no link that saves a late write.

## Cost

Two daemons on a veth pair shared three cores and one ext4 disk, which compilers on the other cores also used. The data was random, and the versions ran in turn, three times each. An outbox's time runs
until its directory is empty, and includes the 1 s of staging.

| Input | ba2e32f | With kept files |
| --- | --- | --- |
| `kestrel send`, 10,000 files of 1 kB | 1.62-1.74 s | 1.62-1.82 s |
| `kestrel send`, 500 MB | 2.99-3.33 s | 3.00-3.24 s |
| Outbox, 500 MB | 4.10-4.56 s | 4.36-4.57 s |
| Outbox, 10,000 files of 1 kB | 12.2-13.7 s | 3.3-3.8 s |
| The same on tmpfs | 2.69-2.78 s | 2.69-2.90 s |
| The same on tmpfs, with `keep_sent_s = 0` | | 2.84-2.95 s |

The fourth row is no saving. The check for references creates and deletes a directory for each file, which waited about 1 ms on this busy disk, and that now happens at the expiry. With `keep_sent_s = 0` the disk's
load decided the time: 5,000 files took 3.1, 22.7 and 9.3 s, against 3.7, 6.4 and 7.4 s for ba2e32f. The tmpfs rows remove that noise.

The cost is linear. From arrival to deletion, the outbox's thread used 3.1 s of CPU for 10,000 files and 12.1 s for 40,000, and the daemon's peak memory was 31 and 33 MiB (one run each). The last comparison reads
each file once more, which took about 0.5 s for 500 MB in the page cache. The outbox serves no peer during that read, as during the one after the confirmation. A slow card was not measured.

A logger that wrote 400 MB through an outbox on a 128 MiB disk, at up to 10 MB/s, got no `ENOSPC`, and at most 56 MB were kept.

## Wrong guesses

- **The inotify watch of the directory reports every late writer.** Once the reference check has replaced an expired file's entry, its writer causes no event, and `kestrel wait --bulk` could
  pass for a second. `LateWriterTest` showed it with a duration of 3 s. Such files are now examined before each answer.
- **Counting kept links when they are moved is enough.** Two links that leave in one batch each saw the other as a user's.

## Tests

`KeptFilesCrashTest` ends the sender before each of its syncs, renames and unlinks, with and without a wipe of the peer. `RandomDiskLossTest` mixes wipes, restored images, restarts and lost messages.
The cases `files-lost-with-receivers-disk` and `files-outbox-on-ntfs` use real daemons. Both random tests passed 400 seeds. On exFAT through FUSE, 200 files were kept,
offered again after a remount and a wipe, and deleted. The kernel's FAT driver was not available.
