# Which files are the same, and what they cost

## Problem

A program appended the same line to a file in the outbox four times. The daemon sent and deleted the file four times, and
the inbox held one line: a file whose name and contents were already there added no copy. Two more faults had the same
root, a belief about a file that its metadata does not support. `/proc/cpuinfo` reports 0 bytes, and arrived empty with
exit status 0. A sparse file arrived fully allocated.

## Equal contents

| Option | Fault |
| --- | --- |
| Always add a copy | `chmod -R` changes every id, so a second `kestrel send` would double the directory. |
| No copy if the modification time is equal too | `cp -p` into the outbox, twice, still loses one. |
| The second for the command, and the first for the outbox | Chosen. The request says that the source will be deleted. |

The third name is random. A counter would cost one failed rename for each earlier copy.

The ledger has the same weakness where timestamps are coarse. On FAT, two equal files within 2 s have one id, and the second
is answered as a duplicate. The outbox therefore waits 2 s longer for a file whose change time is a whole second, so that its
successor must have another. This is reasoned, not tested on FAT.

## Generated files

Refusing them would be safe, but a user who sends `/proc/net/dev` wants its contents. Their reads are not repeatable, and the
sender reads a range again after a loss, so the command takes a snapshot. Only a file of at most 64 KiB with no allocated
block is examined, which also covers `/sys`, where every file reports one page. As a backstop for every sender, the last read
of any file checks that nothing follows it.

## Holes

`SEEK_HOLE` and a record for holes would save little: both ends must still hash the zeros, and zstd reduces 2 GiB of them to
0.7 MB. So the receiver skips blocks of zeros, which also works for a source that has lost its holes. 2 GiB with one block of
data went from 2 GiB allocated to 4 KiB. The sender reports the size of the holes, or such a file would wait forever for space
that it does not need. Each write is still checked against the free space.

## A nearly full inbox

Near the reserve, a peer's allowance depends on what its files use, and each request counted them. With 40,000 files, 50 MB took
15.4 s instead of 1.7 s. An exact running total is impossible, because users delete files at any time. The count is now kept,
raised by each write, and repeated after 1 ms for each file that it visited, which bounds its share of the time at any size.
The same transfers take 0.4 s and 0.3 s. Space that a user frees still counts at once, because it is read from the file system.
