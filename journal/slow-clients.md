# Slow clients

## Problem

Three faults, which all let one client's pace cost the others:

- Two uploads of 4 MiB at 1 kB/s held the whole budget of 8 MiB, and every other post over 4 KiB waited for them. Two slow readers
  held the inbox's budget in the same way.
- Each client that did not read its status kept a copy of it. At 1,000 peers, 64 such clients took 128 MiB, and 1,000 took 1,589 MiB.
- A chunked upload with a chunk every 0.5 s was closed after 10 s. The timer restarted when a read completed, and Beast's
  `async_read_some` did not complete between chunks.

## Options

| Option | Fault |
| --- | --- |
| Reserve only the bytes that have arrived | Three bodies at 3 MiB each deadlock, and two that stall at their last byte still block all. |
| Close the slowest client when memory is short | It cuts a transfer that makes progress. |
| A larger budget | It takes only more clients. |
| Bodies beyond the budget go to a file, as in nginx | Chosen. Only this was built. |

Nothing waits for memory that is held at a client's pace. A complete body in a file waits for a second budget, which is held only
while the store works. The files have no limit of their own, because a posted body is about to take the same space on the same disk.

Files are written on a thread of their own, because `kestrel status` is needed most when the disk has stalled. For the same reason a
response is sent from memory while its file is written, and stays there if that fails. It is written only after 50 ms, so that fast
readers cause no writes. Concurrent status requests share one body, or the copies would all exist before the first file did.

A socket becomes writable only when most of its buffer is free, so a slow reader looked stalled too. Before it closes a connection,
the server now checks whether `TIOCOUTQ` has fallen.

## Results

One run each, of a whole daemon with 1,000 peers, which starts at 25 MiB. A status has 1.6 MB.

| Load | Peak MiB before | After |
| --- | --- | --- |
| 64 dashboard clients that read nothing, all at once | 126 | 30 |
| The same, 0.1 s apart, so that none shares a body | 128 | 39 |
| 1,000 clients on the control socket | 1,589 | 43 |

The cost falls on bursts of large posts, which used to wait in the kernel. Forty clients that post 4 MiB at once went from 26.3 to
23.5 posts a second, and from a peak of 28 MiB to 37 MiB.
