# Bulk: identity travels with the message

## Problem

Format 1 kept a message's identity in two places that fail independently. The sender alone knew idempotency keys and
retries, and the receiver alone knew what had been read. With real daemons:

| Input | Result |
| --- | --- |
| One retry, then a rollback of the sender | 10 of 10 messages read twice |
| A reboot with the wall clock 25 hours ahead, then a repeated key | A second id, and a second delivery |
| A retry of 12 messages from 6 runs | Shuffled, because each epoch's were appended when its own Ack came, in order of the random epoch ids |
| 18 outages, then a rollback of the sender | A message that never arrived was `delivered` |
| A rollback of the receiver while the sender is away | Acknowledged messages returned after 5 s |

The random test did not produce these inputs, or its checker excused them.

The designs below were compared by analysis, except where figures are given.

## Where a second copy is discarded

| Option | Verdict |
| --- | --- |
| On arrival, against a table of received ids | Loses data. The sender deletes its payload while the first copy is still unread, and a wipe then takes both. A rollback can also keep the table's row for a copy that the watermarks discard, and the next retry is then dropped. |
| At the head of the stream, against what has been acknowledged (chosen) | The copy holds the consumed watermark until the first is acknowledged. A row is written only for a real acknowledgement. |
| A row for every message | Not needed: the watermarks already record a first copy. Only retried and keyed messages get a row. |

The key travels as two CRC-64 values, of the key and of the body, and with the sender's uptime. Without the time, a
receiver that had been switched off would remember a key longer than the sender, and drop a legitimate reuse after a 201.

Cost: about 20 bytes for each keyed message, and two more pages in each acknowledgement's commit. With 40 peers and keyed
16 KiB messages the receiving store thread rose from 17-19% to 23-25% of a core, and the bytes written from 6.1 to 6.7.

## Retry

Format 1 left an unconfirmed retry in place until the receiver had skipped it. Keeping that would have needed a queue for
each stream that waits for every earlier epoch. Since the receiver now discards copies, a retry moves at once, in order of
the payload key, which is the posting order and survives earlier retries. A partial index holds only expired rows, so other
messages do not pay for it. The price is that a message whose Ack was lost crosses the link again.

## Evidence

The receiver reports a *forgotten* sequence. It rises when a skipped range is dropped, and when a wiped receiver jumps to
the sender's watermark. Up to it, "resolved" no longer means "delivered".

Wrong guess: that a row already in `delivered` could be trusted. 6,000 seeds passed, and after an unrelated change
shifted the random draws, 7 of 10,000 lost a message. Each needed an old copy of the sender and two lost disks on the
receiver: the first expired the message, and the second erased the record of that. Such a row now becomes `expired`.

## Catching up

| Option | Verdict |
| --- | --- |
| Timeouts of 5 and 30 s (format 1) | Repeats whenever the sender is away for longer |
| Always wait for the peer | A crash of the daemon would close the inbox for a whole outage |
| A commit number outside the disk (chosen) | One `pwrite` to `/run` for each commit. A restart opens at once, and a reboot waits. |

The closed state is stored. Otherwise a rollback, one commit and a restart would produce a store that the counter vouches for.
It also made the read-only receiver's pending watermarks unnecessary, and they were deleted.

## What cannot be done

Take two histories. In both, message *m* is delivered, the link fails, and the receiver's disk is wiped. In A the application
has read and acknowledged *m* during the outage, and in B it has not. The sender has received the same frames in both, and
the receiver is empty in both, so any protocol acts alike in both. B requires *m* to be sent again, and A forbids it.

| Option | A | B | Cost |
| --- | --- | --- | --- |
| Send it again, marked (chosen) | A repeat, under the same id | Right | The mark also falls on messages that a reboot merely interrupted |
| Report it as expired | Right | A confirmed message misses its lifetime | A person must choose between A and B, with no more knowledge |
| `DELETE` waits for the sender's commit | Cannot occur | Right | In an outage a reader gets one message of each stream, although all are on its disk |

Only the third is exact, and it gives up reading during a partition: a post could not read the logs of a vehicle that has left.

The exposure lasts for the outage, one trip, and the sender's commit. The first two are forced. Of the third, 200 ms are a
choice: acknowledgements wait that long to share a sync, and a new session discards those that wait. That matters only if the
sender is killed as well, or the receiver returns on another disk, within those 200 ms. `BulkLostAcknowledgementTest` has both
histories on a 300 ms link: the message repeats for a wipe up to 290 ms after the read, and not from 550 ms.

### Order after a lost acknowledgement

The checker had a second exception: any message that might have expired could arrive out of order once the receiver had lost
a disk. The case behind it needs two replacements. Disk 1 holds *m* unread. On disk 2, *m* has expired, and its successor is
read. Then disk 1 returns, and serves *m*.

The guess was that this is a separate fault. It is history A again: if the sender has recorded the successor's
acknowledgement, its watermark deletes *m*, and if not, the stream resumes at the last recorded acknowledgement, in order.
The checker now moves its expected position back to exactly there, and the exception is gone. A reader that passes
`allow_repeats` to a closed inbox may still get *m*, marked. 10,000 new seeds pass.

## What the tests detect

The checker now allows a repeat only in that case, on the client's request, or when both ends lost their disks. 30,000 seeds
pass, and 8,000 more with three times the faults and lifetimes of 1.5 and 5 s. Defects put in on purpose:

| Defect | Random test, of 100 seeds | A directed test of transfer or recovery |
| --- | --- | --- |
| The inbox never closes | 21 | Yes |
| The receiver ignores keys | 14 | Yes |
| It ignores that a first copy was acknowledged | 11 | Yes |
| It keeps no id of a retried message | 0 | Yes |
| A message sent before a lost disk is not marked | 17 | Yes |
| A jump to the watermark forgets nothing | 1 | Added afterward |
| Keys age by the wall clock | 22 | Yes |
| The commit number is not compared | 1 | Yes |
| A read error counts as corruption | 19 | No |
| The payload file is not synced | 59 | Yes |
