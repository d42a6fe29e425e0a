# Unmerged fixes for multicast overload, jitter and restarts

The branch `network` has these changes, each with its own journal file. None is in the product. All figures are from the simulator or from tests in virtual time.

| Bug | Cause | Change on the branch | Before | After |
| --- | --- | --- | --- | --- |
| HANG49 | The pacer stops reading acknowledgements once a burst has left, so resends reach five times the link's rate. Senders also take each other's queue for a longer delay. | It polls while probes are out, pauses above 55 ms, and waits longer for a verdict among more senders. | 0.76 of commands, worst 0.36 | 0.97, worst 0.92 |
| MISS52 | New jitter counts as a queue. | Pairs of pings to two members measure it. | 0.93 of voice, worst 0.62 | 0.98, worst 0.97 |
| MISS56 | A deep TCP queue is neither steady nor drains. | A queue whose mean does not fall while all yield is another's. | 0.62 of positions | 0.86 |
| MISS55 | Paths that lose only their acknowledgements fail falsely, and the relays that this starts fill the mesh. | `Liveness` measures unanswered trials. | 0.979 of voice, worst 0.91 | 0.995, worst 0.98 |
| HANG76 | Group packets are no demand for an unmet peer. | A new talker seeks such peers for 5 s. | 6.4 s with 10 offline peers | 1.9 s, and 3.7 s with 50 |
| `network-members-start-on-slow-mesh` | The overhead budget slows to no less than a quarter of its Wi-Fi rates. | Turns for idle peers slow further up to a queue of 50 ms. | 0.69 of commands, 13 members on 800 kbit/s | 0.92; 17 on 730 kbit/s stay at 0 |

## Why they are not merged

- **A regression of the first three**, found by a reviewer (a model). With 40 members that each send a position a second, a rise of the delay from 10 to 75 ms stops voice for 2.7 s on real daemons,
  where it stopped for 0.4 s. Behind another program's TCP, voice falls from 92% to 75%. `get_yield_duration` adds 60 ms for each sender, however little it sends, and has no bound.
- **Two simulations fail** with all changes together: the worst pair's commands are 0.9969 in `air-fairness` seed 2, and 0.9986 in `air-node-queues` seed 1. Whether that is a regression or a changed draw is not known.
  The changes to `Liveness` and to the overhead budget are the two that act without multicast.

## How to resume

1. The change for HANG76 is independent of the others, and can be merged alone.
2. Bound `get_yield_duration`, or weigh each sender by its load. Check it against drawn overloads of 4 to 21 members, because the wait for other senders gave most of the gain there.
3. Compare the two `air-` scenarios on 30 seeds, with each of the two changes alone.
4. Add `multicast-slow-mesh-start` to `tests/lab/simulations.txt`. It passed 40 seeds on the branch.

## Other measurements

- **MISS1** is the time that 53 mutual peers need to connect. With 40 s before the traffic, `command-all-peers-wifi` misses no command and 0.01% of voice and positions (4 seeds).
- **MISS7** through relays: `relay-fleet` misses its bound in 1 of 30 seeds, and in none on the branch, which is too few to show a change.
- A listener holds the first packet of a stream whose start it has missed until just before its deadline, because `StreamMerger` waits for the earlier ones. That is probably the 478 ms seen after a restart. It is unchanged.
