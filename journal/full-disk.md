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

- **A read-only store cannot run the checkpoint that makes a recovered log durable.** It syncs the log instead. That is not enough
  after a failed sync, because Linux marks the pages clean. A message from such a commit could be sent, then lost with its
  idempotency key, and posted again under a new id. So after any I/O error the store stays closed until a write succeeds.
  Removing that condition fails `SenderWithholdsACommitThatMayNotBeDurable`.
- **Each attempt to write ends the sessions,** and a session needs up to a second plus 1.5 round trips to exchange watermarks.
  Trying each second, as before, would leave no time for that on a satellite link. The store waits for 256 KiB of new free space, or 10 s.
- **A read-only receiver keeps the watermarks in memory.** If it is also killed before it can write, and the sender is then away,
  the message repeats. Nothing can prevent that, short of never opening the inbox.

## A wrong test

24,000 seeds of the random fault test gave one failure, "the id changed" (seed 18010), without any full disk. A post failed at its sync,
the disk was copied with that commit in the page cache, a power loss removed it, the client posted again, and the copy was restored.
The restored sender cannot know of the second id. The test now allows another id only for a message that was posted twice, on
a sender that has since lost its disk.
