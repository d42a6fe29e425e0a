# Uploads from deep in a busy mesh reached no post (HANG108)

**Open, but rarer. Found** as `bulk.lost_count` in 7 of 10 simulated runs of one division. The messages were still stored when the drain gave up, 60 to 95 s after the traffic had ended.

| Cause | Fix |
| --- | --- |
| A search is a random walk, and a congested link forwarded only those of commands. One node had no route in 125 s. | A search for other waiting traffic goes first to the neighbors that the group trees show to be nearer to the post, and one copy passes a congested link. |
| A route with 66% loss to a destroyed post stayed alive for 75 s, because it needed many unanswered pings at an idle route's pace. | While messages wait, a route with an unanswered frame is pinged each second. |

On three seeds, the first fix alone left messages on two, the second alone on two, and both on none. Guiding the searches of commands too gained no command, so they are unchanged.

**Left.** With all classes, 3 of 6 seeds left messages before and none after. A build with both fixes, from just before other changes of routes, left 13 on one run, which was not traced.
`campaign-division-is-full` is that scenario. It fails on each seed for [its other bounds](campaign-misses-its-targets.md), and shows this fault only on some.

**Test.** The case `campaign-uploads-find-no-post` left 10 messages before. It takes a minute, and no gating test shows the fault: a static mesh of 70 nodes with six talkers did not.

## With fewer searches

The first prototype of [the airtime changes](../airtime.md) left 49 messages in the campaign, and 123 in its divisions when each ran alone. Searches for a post now follow the trees at every hop, and connect to the next node if they must.
The campaign then left none, and nor did the four largest of those divisions.

`campaign-division-is-full` still left messages on 1 of 5 seeds. A trace showed a node whose rounds came 15 s apart, went to two neighbors each, and reached none: idle hops move out of range unnoticed. Each round for stored
data alone now asks up to 16 neighbors. That seed passes, but 2 of 10 seeds still left five messages each, which was not traced. The drain ends after 20 s without progress, which is about one round, so those runs do not show that
the messages would expire. The bug stays open.
