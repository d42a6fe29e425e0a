# Bulk: read errors and damage

## Problem

One `EIO` from `pread` lost 100 of 100 confirmed messages. SQLite's Unix VFS turns that errno into
`SQLITE_IOERR_CORRUPTFS`, and its virtual machine turns that into `SQLITE_CORRUPT`, on which the store was set aside. The
simulated disk returned `SQLITE_IOERR_READ` instead, so no test could see it. It now returns what the real VFS does.

## Telling the two apart

| Option | Verdict |
| --- | --- |
| `sqlite3_system_errno` | Not relied on: it is meant for I/O and open errors, and this result is neither |
| Run `integrity_check` before believing it | A second read error fails the check too, and it does not cover contents |
| The last errno of the database's and the log's file objects (chosen) | Exact, and needs no second pass |

Each read, write and sync of a transfer now fails once in a test, and each read also 12 times in a row.

## Repair

The repair is the whole read: it copies each row and verifies each payload, and probes past a damaged page by key. An I/O
error aborts it. Payloads in slots are verified and not copied. Parsing SQLite's pages directly would also survive a lost
root page, but free pages hold deleted rows with valid checksums, which would bring back acknowledged messages. It was not built.

With each page of a store of 120 messages zeroed in turn, the receiver loses nothing, since the sender still has it. The
sender reports every loss, and loses everything with at most four pages, presumably the schema and the roots of the epochs, the
messages and the chunks.

A damaged inbox message is reported to the sender as skipped. Rolling the epoch back would resend it without a retry, but
would discard the readable messages behind it, which may be past their lifetime.

## A sector that never reads

Treating every read error as transient stops bulk for good on a bad sector. The first idea was to let the repair retry and
then give up on a payload. That destroys data under random errors: a 4 MiB payload takes 130 reads, so at 5% errors nearly every
attempt fails. The test must be made for each block. A block counts as bad after 24 failures that alternate with successful
reads elsewhere, which random errors do with a probability of at most 4^-24. It is then overwritten, and becomes ordinary damage.
70 s of errors at 2, 20, 50, 90 and 100% cost nothing. The log is never overwritten, because every later commit would go with it.

## A damaged log

SQLite stops at the first frame with a wrong checksum, and says nothing. A power loss can tear only the last commit, so two
commit frames after a bad one prove damage. The store then keeps the files and reports a loss. Damage in the last commit still looks like a power loss.
