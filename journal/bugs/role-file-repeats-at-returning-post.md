# A post got a file again, with its disk intact (WRONG137)

**Open. Found by** the audit, as `outbox.duplicate`: once in a record of 20 daemons at 533c94a, with seed 9101. The second copy had the mark of a possible repeat.

| Time, s | Event |
| --- | --- |
| 0 | `post-1` publishes an outbox file for the role, and is killed. |
| 0.3 | Its reader takes the file. |
| About 3 | The sender changes to `post-2`, and marks its kept copy to be offered again. `post-2` never publishes it. |
| 9 | `post-1` returns. |
| 25 | `post-2` is stopped, the sender changes back, and `post-1` publishes the file again. |

**Probable cause.** A receiver forgets a file when the sender has released it, and then recognizes an offered copy only while the original is in its inbox. The sender forgets which post had the file when it changes posts.
Messages for the role do not repeat at one post.

**No case yet.** A first attempt on three daemons passed. It killed the first post as soon as the outbox was empty, perhaps before the release, and let the second post take the file.
