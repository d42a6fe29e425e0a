# The receiver of stored data

## Problem

Independent testers (models) showed that a swap or a renumbering of certified vehicles gave confirmed messages and files to the wrong one, and that five other
changes of the receiver caused unmarked repeats. Four places decided who gets stored data: the store, the ledger, the outbox directory and the kept files. Each took
a name's next key for a spare once the former key was no peer. With `[[peer]]` tables, all names change in one reload. Certificates arrive one at a time.

## Who is a spare

Two histories are equal for the sender, and for the authority at the time of signing. In one, post-1 is destroyed and spare-1 replaces it. In the other, post-1 is
off, spare-1 takes its name, and post-1 later becomes post-9. Only the operator knows which it is, so the answer travels in the certificate.

| Rule | Result |
| --- | --- |
| A key that this node has never known under another name is a spare | It depends on whom a node has met. One that had never met engine-7 still misdelivered. |
| The key after a revoked one is a spare | Retiring engine-8 and renumbering engine-7 misdelivered a file, and `kestrel fleet` revokes every removed node. |
| One flag: "this name was reassigned" | It passed 20 of the 21 cases. But one rename anywhere in a name's history set it for every later spare, and clearing it would have given that spare the renamed key's data too. Two testers found this within ten minutes. |
| `ca sign` demands `--spare` or `--no-spare` | It would break the documented way to replace a vehicle. |
| **The certificate lists the keys that it replaces** | Chosen. |

A certificate has a list only after a rename or an explicit choice, and then costs 2 bytes, and 32 for each of up to four keys. Without a list it replaces every former key, as
those of 0.3.0 do. That also lets a vehicle return after its own spare, with its old certificate. The list only narrows what the name gives, so an authority gains
no data outside its `names` by listing a key. `kestrel fleet` copies the list into `[[peer]]` tables, which are bound before their peer shows a certificate.

`find_addressee` is the one function that decides, from the present peers and without state. A listed spare that has exchanged messages under its earlier name keeps
its own record, and gets the former key's outbox as by a redirect. Merging the two records would have put the spare's unread messages under one name, and their
second copies under another. Data without an addressee waits under `NAME~1`, with an alert. Its key is looked up, and a redirect moves the files too.

**What remains.** A new key that is signed before the former holder's rename is a spare. Both signings warn of that, and `--no-spare` corrects it until the node
starts. A spare that is renamed before the sender has met it needs a redirect. Files that wait in a renamed peer's directory stay there, with an alert: to move them
would defeat the operator's own `mv` of the directory, and create a directory that the writing program may not own.

## One change of the receiver

`Outbox::record_receiver_change` marks what may have been sent. It runs at each change of the carrier, and when a session starts with another store id, which covers
new keys and wipes. For files, the inbox id has that job, in the outbox and now also in `kestrel send`.

- **Wrong guess: the store id can replace the change of the carrier.** A post that is restored while another is the carrier keeps its id. 2 of 4,000 random seeds
  then gave unmarked repeats, and both are a test.
- **Wrong guess: the sender can mark alone.** After a wipe with a reboot it looks new, so the post that knows of the wipe marks too.

## Tests

`BulkRandomFaultSuccessionTest` swaps, renames and replaces three vehicles under restarts and outages, while the sender learns their certificates one at a time.
It and the role's random test passed 3,600 new seeds each. `RandomSuccessionTest` does the same for files, and found [one more misdelivery](bugs/staged-file-reaches-next-holder.md) in its second seed.

## Cost

Two daemons ran on one core each, on a machine whose other cores were fully loaded. The versions alternated, and each figure is a median and its range.

| `bench/main.py`, three runs | With the fixes | 1ac82ca |
| --- | --- | --- |
| 100-byte messages a second | 1,587 (1,436-2,527) | 2,358 (1,445-2,585) |
| Their CPU time, ms each | 0.50 (0.41-0.53) | 0.48 (0.42-0.50) |
| 4 MiB messages a second | 40.9 (40.8-43.1) | 41.1 (36.2-43.7) |
| `kestrel send` of 10,000 files of 1 KiB, s | 1.07 (0.81-1.75) | 0.81 (0.79-0.97) |

The ranges of the small messages overlap almost wholly, so this run cannot show a difference below about 40%. Their CPU time bounds it better.

| `kestrel send` | With the fixes | 1ac82ca | ba2e32f |
| --- | --- | --- | --- |
| 1 GB, s, five runs | 4.18 (3.86-4.57) | 4.09 (3.88-4.20) | 4.02 (3.86-4.06) |
| 100,000 files of 100 bytes, s, three runs | 10.1 (9.6-10.7) | 9.7 (7.9-10.4) | 9.2 (8.3-10.0) |
| The command's CPU time for them, s | 2.82 (2.65-2.86) | 2.36 (2.32-2.62) | 2.45 (2.39-2.55) |
| Its peak memory, MiB | 19 | 14 | 14 |

The last walk of the tree and the 32 bytes for each file are the visible costs. The manual of 0.3.0 gave 5.5 s (3.7-7.0) for 1 GB against 3.4 s for ba2e32f. That
slowdown did not repeat here, and the command's CPU time is the same in both. That run shared the machine with the tunnel's benchmarks, which may explain its range.
