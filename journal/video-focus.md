# The video focus

## Problem

With twelve drones on a mesh that carries six, the operator at the post could choose one only by editing a file on that drone. The choice
must take effect within 2 s, survive restarts, end by itself on nodes without a wall clock, and be refused from other roles.

## One replicated value

The fleet has one focus: a node's name, a duration and a version. The highest version wins.

| Option (only the last was built) | Fault |
| --- | --- |
| A field of the signed policy | Needs the authority's key, which is not on a vehicle, and reaches every node. |
| A signed document that every node relays ([the earlier version](fleet-state.md)) | Needs a signing key on each operator, and wakes every pair of peers. |
| The receiver's allocator raises the stream's rank | Works only for streams to that receiver, and only while it allocates. |
| One focus for each operator | A post could not end the focus of a pilot who has left. |
| Unsigned messages on the sessions, believed from a post or a pilot (chosen) | A node learns of the focus only from an operator, which is then also a peer that can watch its video. |

A node tells the focused node, the one that had the focus before, and the other posts and pilots. The focused node tells its operators at each
connection, which corrects whichever of them was away. In a fleet without roles that is also how a second post learns of it: telling every peer without a role would
wake all pairs. Nothing is periodic.

## Time and order without a clock

A message and the stored file hold the focus's age. A stopped node misses part of that age, so every copy is a lower bound, and the larger of two wins.
If every node that knows the focus is off, it lasts longer by that time. Using the wall clock to shorten it was rejected, because a clock that is set after the boot would end it.

A counter alone orders badly: a post with an empty disk, or a pilot behind a partition, issues a version below the one in force. Ages alone do too, because a
rebooted node's old focus looks young. But an issuer knows the exact age of its own focus while it runs. If it meets a higher version whose lower bound is older, that one was
certainly issued first, and the issuer repeats its own with a higher counter.

A message that had waited in a queue once made an earlier focus look younger, so its age now counts from the latest time at which it can have been sent.

Tests found two more faults. A post with an empty disk never told a drone that held a higher version, so it could not end that focus. And the
stored file was binary while its reader refused NUL bytes. The first test of a restart passed all the same, because the drone told the post again.

## Priority was not enough

The first guess was that the top priority at the allocator would do. The stream was then never refused, and still lost 1% of its frames, each with the rest of its group.
Its window was sized for its mean rate, so frames waited behind their own keyframe and had time for one round of parity.

`video-focus`, seeds 101 to 110, share of decodable frames:

| Change | Focused, mean | Focused, worst | Others |
| --- | --- | --- | --- |
| Priority alone | 92.6% | 81.3% | 43.2% |
| A first round that fails 5% of the time instead of 30% | 92.2% | 83.7% | 43.0% |
| The same with 0.5% | 72.8% | 57.7% | 43.9% |
| A tenth of the final round's failure probability | 82.7% | 72.3% | 43.6% |
| A demand and window of 1.3 times the rate | 98.3% | 94.3% | 44.0% |
| The same with 2 times | 99.7% | 98.4% | 40.2% |
| 1.3 times, 5% and the tenth together | 100% | 100% | 42.8% |

More parity in the same window only lengthens the backlog. With 1.5 times the rate and both parity changes (chosen), seeds 201 to 230 gave 99.9%, and 96.7% at worst, which is one lost group.

| Variant, 8 seeds | Priority alone | 1.5 times the rate | With the parity |
| --- | --- | --- | --- |
| A queue for each node | 97.8% | 97.9% | 99.2% |
| The focused stream goes to another receiver | 98.9% | 98.9% | 100% |
| Both of these | 84.6% | 84.6% | 91.0% |
| Twelve disjoint pairs, so no allocator | 62.5% | 62.5% | 75.4%, and 80.5% once it never stops for contention |

## Open

The last two rows miss 97%. The other senders' keyframes overload the mesh, and no allocator that knows of the focus limits them. Letting the focused sender
reserve its rate without a lease gained nothing (90.3% and 77.8%). It needs one allocator for the medium.
