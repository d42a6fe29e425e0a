# A post got a file again, with its disk intact (WRONG137)

**Found by** the audit, as `outbox.duplicate`: once in a record of 20 daemons at 533c94a, with seed 9101. The second copy had the mark of a possible repeat.

| Time, s | Event |
| --- | --- |
| 0 | `post-1` publishes an outbox file for the role, and is killed. |
| 0.3 | Its reader takes the file. |
| About 3 | The sender changes to `post-2`, and marks its kept copy to be offered again. `post-2` never publishes it. |
| 9 | `post-1` returns. |
| 25 | `post-2` is stopped, the sender changes back, and `post-1` publishes the file again. |

**Cause.** A ledger has an outbox file under its source id until the release, and under its version id from then on. The release goes to whichever post carries the role, so a post that fails between the
publication and the release never learns the version id. An offer named only that id.

**A wrong guess.** The first note blamed the release for making the receiver forget the file. It only renames the entry. A first attempt on three daemons passed, because its post had got the release.

| Option, compared by reasoning | Result |
| --- | --- |
| Offer the file under its source id | The offered versions of one name would supersede each other's entries before their release. |
| Store the version id at the publication | It needs a new ledger format, and fails if the source's change time differs after a restart of the sender. |
| Take any unreleased entry with the same name and hash | A later file with equal contents would be dropped. |
| The offer's query also has the source id and the hash | Chosen. The receiver applies the release that it missed. It costs 48 bytes for each offered file. |

A newer file with the same name used to delete the unreleased entry, and a logger's next file can precede the offer. A superseded entry now stays under an id that only an offer finds.

**Tests.** Three cases of `RoleOutboxTest`, each of which failed before. Its random test now also refuses a second copy at one post: 3 of its 4 seeds failed before, and 304 passed afterwards.
