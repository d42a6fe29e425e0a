# A disk that stays full

## Problem

The store handled a full disk with a 2 MiB reserve file: delete it, reopen, and commit deletions in the freed space. That
assumes the other program has stopped writing. A logger that keeps writing takes the reserve too, and the store then
failed to open each second for as long as the disk was full.

The audit found it as 15 repeated messages in 406,660 ([audit.md](audit.md)): a sender with a closed store sent no watermarks to a
receiver that had been rolled back. A test in virtual time reproduced that at the first attempt, and two more tests showed
that the fault was wider than the audit's case:

| With a disk that stays full | Before |
| --- | --- |
| The sender, while the receiver is rolled back | An acknowledged message repeats. |
| The rolled-back receiver itself, and the sender then leaves | An acknowledged message repeats. |
| The sender, with confirmed messages | None is sent, so all would expire. |

The third is the worst for a crew, and no audit saw it: the audit's disks were full for seconds, and the lifetime is minutes.

## Options

| Option | Result |
| --- | --- |
| Keep the inbox closed for as long as the peer is reachable | Not built. The sender in the audit was killed later, so the inbox would have opened anyway. A peer with a dead disk would also block messages that had arrived. |
| Keep the watermarks in memory, and answer from there | Not built. It fails after a restart on a full disk, and sends no messages. |
| Hold the reserve inside the log and the database, where no other program can take it | Not built. It would also record acknowledgements, but it needs a bound on the growth of every commit, and does not work on copy-on-write file systems. |
| **Open the store read-only** | Chosen. Sending never needed a write: the sender already assumes after a start that any message may have been sent. |

## Details that mattered

- **A read-only store cannot run the checkpoint that makes a recovered log durable.** A sync is not enough after a failed
  sync, because Linux marks the pages clean. A message from such a commit could be sent, then lost with its idempotency key,
  and posted again under a new id. The first remedy kept the store closed after an I/O error until a write succeeded. It was
  wrong three times, which showed once the memory volume modeled the clean pages:
  - A kill lost that flag, and the message arrived twice.
  - One I/O error before the disk filled stopped all sending.
  - A checkpoint that ran out of space copied part of the commit into the database. A power loss then **corrupted the store**.

  Now each open syncs the log and evicts it from the page cache, so SQLite recovers only what the device holds. On ext4 over a
  loop device whose backing file system was full, 8 MiB failed to sync. After a second, successful sync a read still returned all
  8 MiB; after `POSIX_FADV_DONTNEED` it returned none, as after a remount. Writing the log again in place was not built: it needs
  space on a copy-on-write file system, and a power loss could tear a confirmed commit.
- **Each attempt to write ends the sessions.** The first version tried every 10 s, or when 256 KiB were freed. At 2 kbit/s,
  announcing 100 streams takes longer than that, and the first stream's message had not arrived after 120 s. The same held for
  20 streams when each attempt found 1 MB that was then taken again. The timed attempt now waits for idle sessions, and the
  required space doubles. A probe with `fallocate` instead of the timed attempt was not built: a failed commit leaves a long log
  that only reopening truncates, so the probe could fail forever.
- **The limit for an unread stream came from row states,** which a read-only store cannot change. Each new session granted the
  stream more, and another stream delivered 10 of 100 messages. The sender now counts unread bytes from the acknowledgements.
- **After a reboot, each open read the wall clock again,** because no commit had recorded the new boot. A step of that clock
  expired the messages. It is now read once in a run.
- **The inbox's 30 s timeout also cut off a healthy sender.** At 2 kbit/s, the watermarks of 250 streams take longer, and an
  acknowledged message repeated without any full disk. Each watermark now restarts the timeout.
- **A read-only sender does not keep acknowledgements in memory.** A message that it delivers repeats if the receiver is rolled
  back before the sender can write. Announcing an unrecorded consumed sequence would need the skipped ranges too: without them
  the sender would later count an expired message as delivered.
- **A read-only receiver keeps the watermarks in memory.** If it is also killed before it can write, and the sender is then away,
  the message repeats. Nothing can prevent that, short of never opening the inbox.

## A wrong test

24,000 seeds of the random fault test gave one failure, "the id changed" (seed 18010), without any full disk. A post failed at its sync,
the disk was copied with that commit in the page cache, a power loss removed it, the client posted again, and the copy was restored.
The restored sender cannot know of the second id. The receiver cannot refuse the first either: a confirmed message from a restored copy
looks the same. The test allows a second id only after exactly those events in that order, and neither id may arrive twice. Its first
version allowed any number of ids and repetitions after any repeated post and any disk loss, a wipe included. With failed syncs
that lose their writes, one of 22,000 seeds (6070) showed that the failed sync can replace the power loss.
