# Uploads that survive a post

## Problem

A message was addressed to one peer. When that post was destroyed, everything in its inbox and everything still stored for it was stranded until an operator ran `kestrel bulk redirect`: 342 of 469 confirmed messages in a simulated
campaign of 66 nodes. A sender must be able to say "any post".

The designs below were compared by reasoning, and only the chosen ones were built.

## Messages

To the bulk protocol, the next post is a receiver that has lost its disk, and a post that returns is one with an old copy. Both were already handled and tested: the sender keeps a message until its acknowledgement, and resends
after the receiver's watermark. What was missing is an outbox that is not tied to one session.

| Design | Why not |
| --- | --- |
| Keep the messages in the post's outbox, and redirect them at a failure | A redirect rewrites every remembered key and finished epoch in one commit, up to millions of rows. It would also have to leave the messages for that post's name. |
| Send every message to all posts | It doubles the load on the links, which are the scarce part, and makes every message a repeat. |
| Replicate between the posts | Two posts need not reach each other, and a confirmation would wait for both. |
| A second session for the role on each channel | The receiver needs a second inbox for each peer, with its own credit and catching up. |
| **One outbox for the role, sent by the session of one post** | Chosen. A change writes one row, and one for each unfinished epoch. |

The two senders of a session share its credit and alternate. The role's streams have a slash before their name, which no client's stream can have, so their chain of epochs is separate from that of the named stream. With one
chain, each alternation would have read as a gap. The reader gets the two merged by arrival. Merging by payload key was simpler, but a large message that began earlier would then replace the one that the reader is about to acknowledge.

**Marks.** A change records each epoch's last sent sequence, as a redirect does, and everything up to it is a possible repeat from then on. So at most one copy in the fleet is unmarked. Nothing is sent to an unreachable carrier, or
it would be marked without need. After a reboot all earlier messages are marked, because an image of the sender's disk would not know of a change.

**Lifetimes.** A delivered message no longer expires. With its first lifetime, one that had waited an hour for a reader would expire at the moment of the failover. It gets the state without a lifetime that format 1 had left.

## When to change

| Rule | Reason |
| --- | --- |
| Stay with a post that answers, also across restarts | Each change repeats what is unread. |
| 3 s unreachable, counted only while another post is reachable | A vehicle that returns from a canyon must not change because the other post answered 100 ms sooner. |
| At once if nothing is outstanding | The change costs nothing. |
| 30 s without progress | A post with a dead or full disk stays reachable. Sent bytes are progress only while no whole message awaits its commit, so a slow radio is no stall, and a frozen disk is one. |

The sender does not compare the posts' rates, and nothing spreads the senders over the posts.

## Files

The outbox already offered its kept files to a ledger that does not know their run, which is what another post is. A file's acknowledgement is its removal from the inbox. The sender asks for each kept file, at an interval that grows with
the number of files and their age, so an inbox that serves as an archive costs a logarithmic number of questions. Keeping files for `keep_sent_s` alone would lose those that waited longer, and would send the whole last hour again
at the worst moment. The [inbox id](bugs/repeated-file-loses-mark.md) marks the files that were unconfirmed at the change.

Files choose their post by the same rules, but separately, because they must keep moving when the store's disk has failed.

## What the tests found

- The role's endpoint reports the carrier's channel, and so opened a session of its own, which took the carrier's new messages from it. The scenario `fault-post-dies` lost 86 of 344 messages.
- In 4 of 2,000 seeds of `BulkRandomFaultRoleTest`, a post gave its reader a marked retry of a message that it had delivered before. Being behind the sender had meant a lost disk, so it forgot everything up to the sender's watermark.
  It now records only the other post's part as skipped.

After that fix, 2,500 seeds passed, of which 500 were new. The audit of real daemons found no loss and no unmarked repeat in 5,000 messages and 22 changes of the post.

## In a campaign

The family `campaign` reported confirmed messages as lost. Their senders had only a mesh, and the log of one shows no path to its post in the whole run. The daemon tells the engine each second which peers have stored messages,
and that starts a search for a route. The simulator did not, so the messages stayed stored until the drain gave up. Seed 11, with 66 nodes, one run each:

| Simulator | Address | Confirmed | Not delivered | Stranded at the lost post | Goodput, kbit/s |
| --- | --- | --- | --- | --- | --- |
| Without those reports | A post's name | 470 | 27 | 327 | 182 |
| With them | A post's name | 453 | 0 | 277 | 269 |
| With them | The role | 436 | 0 | 0 | 441 |

The bound on the goodput is 539 kbit/s. The draw of 1,000 nodes was not run again.

## Cost

`tests/system/role_benchmark.py` ran real daemons on six shared cores, over a 50 Mbit/s link with 35 ms of delay. It times the first post to the last acknowledgement, with one client that waits for each response. The two addresses ran in turn, three
times each, and the first run of each row includes the ramp of the rate.

| Messages | To `post-1` | To the role |
| --- | --- | --- |
| One of 100 bytes | 0.070-0.134 s | 0.070-0.093 s |
| 1,000 of 100 bytes | 2.66-4.03 s | 2.84-3.52 s |
| Six of 4 MB | 4.14-5.32 s | 4.12-4.16 s |
