# One scheduler and one airtime budget for each link

Figures are simulated unless they say otherwise. "Commands" is the share on time.

## The problem

Twelve crews who talk at once need 54% of a 2.6 Mbit/s mesh. They stopped all commands for over 30 s, and hundreds of packets were then
delivered late (`scenarios/overload-voice-on-thin-mesh.toml`). A trace of every frame showed loops that each add load when the delay rises:

1. Each voice frame repeats the unacknowledged packets, so later acknowledgements enlarge every frame.
2. Silence fails the path, and the backlog is then resent outside rate control.
3. Overdue and failed paths are pinged every 12 and 50 ms.
4. Silence starts relay searches, and group members request unicast copies.
5. Acknowledgements have no class. Where each sender has its own queue, they fill the post's ahead of its commands.

No component saw the sum. Three places could hand a frame to a device, and nothing limited an uncapped UDP link.

## The scheduler

`LinkScheduler` is the only friend of `FrameOutput`, whose methods are private, so no other code compiles if it sends a frame. Each frame has a
`FrameLabel`. That move alone left the reports of 142 scenarios and families identical. The senders still pull: they ask for a ready time, and the
scheduler runs the peers that wait.

## Two prototypes

| Prototype | Gain | Why it was not kept as it was |
| --- | --- | --- |
| One rate for voice, copies and pings, which falls above 12 ms of queue in either direction | Commands from 16% to 99.6%. The rate alone gave 93.7%, and no other rule alone gave over 38%. | It took a longer delay for a queue: voice fell from 100% to 70% in `link-thin-voice-delay-rise`, and from 89% to 37% in `multicast-metered-delay-rise`. |
| A window of bytes in flight, with drains and clean samples | Late seeds of `ChangingLinkTest` from 135 to 32 of 10,000 | It did not end the collapse of many senders, and nine scenarios got worse. |

The budget starts from the first. The second is not built, and remains the most promising way to end late packets.

## What each step gained

The steps are cumulative, so each gain is that of one step on top of the earlier ones. The family `thin-mesh` was written for this, and is much harder than
the scenario. Its figures are the mean commands in the steady state of the direct draws among seeds 1 to 64, or 1 to 48 from the fourth row on.

| Step | Scenario | Family | What showed the need |
| --- | --- | --- | --- |
| Before | 17% | | |
| The rate, read against the receiver's verified delay, with shared frames and deferred acknowledgements | 97.9% | 51% | |
| Silence lowers the rate; new streams start without precautionary copies; an overloaded hub defers its answers to pings | 99.05% | 92% | With 50 talkers, the post got a fiftieth of the airtime. One talker received a single frame in 23 s, so it never saw the queue. |
| A rate for the frames that only repeat commands, and a longer plateau before a delay is verified | 99.0% | 93.5% | The post sent 1,900 repeats a second for 400 commands. |
| `QueueAttribution`, and the economy while a node hears five talkers | 99.2% | 91% | Group voice beside another program's TCP had fallen from 94% to 12%. This step restored 89%. |
| Slow growth near the load at which the queue formed, as the hub reports it | 99.5% | 94% | After a deep reduction, the rates grew by over 100% a second and overshot every 4 s. On eight heavy draws, 87% became 96%. |
| A pause with each reduction among several talkers | 99.1% to 99.5% on the final code | | The queue reached 200 ms after the step to 900 kbit/s. |

## Whose queue is it?

The receiver of a path owns one `VerifiedDelay`. The deadline rule reads it, and so does the budget at both ends, because the acknowledgement reports the
queue above it. When it rises, the budget undoes its reductions.

That is not enough. Nothing verifies a rise that costs no packet, and large frames cannot verify one. `QueueAttribution` therefore asks whether the
delay answers: once the load is 40% below what it was when the queue last grew, a queue of Kestrel's must drain. One that lasts another 400 ms is tolerated
until it grows again. The test costs a lone talker up to 40% of its packets for under a second.

A spoke sees only its own load, and could tolerate a queue that the others keep up. So a hub's report that the load is near the capacity overrides the spoke's verdict.
The reports of equals do not: when they did, each node's doubt ended the others' tolerance, and voice beside TCP stayed at 49%.

## Results

On the final code, 19 of 20 fresh seeds of the scenario meet every bound, and the worst pair's commands average 99.57%. The family does much worse on 40 fresh draws than on the draws that it was tuned on:

| `thin-mesh`, seeds 2000001 to 2000040 | Before | After |
| --- | --- | --- |
| Draws that meet every bound | 2 | 16 |
| Commands | 21.5% | 83.6% |
| Commands in the steady state of 22 direct, 13 relayed and 5 group draws | | 91.9%, 73.7%, 65.5% |
| Late commands | 51,957 in 31 draws | 13,875 in 8 draws |
| Voice | 15.7% | 62.0% |

The runs below precede the last changes, which concern new paths, positions on links of under six nodes and the peer count, and they precede [private paths](private-paths.md).

| Case | Before | After |
| --- | --- | --- |
| The scenario, 20 fresh seeds: runs that meet every bound | 0 | 19. In one, 96.3% of commands were on time after the overload, against 99%. |
| Its commands, worst pair | 17.0% | 99.71%, at worst 99.21% |
| Its longest gap, mean of the seeds | 37 s | 158 ms, at worst 388 ms |
| Its late packets | 6,884 | 0 |
| `lone-link`, 200 draws: commands, voice | 98.00%, 98.05% | 98.00%, 97.89% |
| `link-pair`, 100 draws: commands, voice | 98.48%, 99.07% | 98.60%, 99.08% |
| `overload`, 30 draws: commands | 99.49% | 99.50% |
| `ChangingLinkTest`, 1,000 seeds: seeds with a late packet | 26 | 17 |
| WRONG110, 8 seeds: late packets, commands | 3,490, 23% | 13, 45% |
| HANG84 with eight drones, 8 seeds: late packets, commands | 556, 5% | 10, 16% |
| HANG83, 8 seeds: commands | 0% | 94%, and two seeds have late packets |
| HANG49, 8 seeds: commands, gap | 94.3%, 617 ms | 97.3%, 279 ms |

Group voice pays for the limit: about one point in `multicast-foreign-queue` and with a delay rise among many members, and half a point in `multicast-beside-bulk`.

On a link of few nodes, positions join the budget only while it carries voice. In `link-thin-voice`, that raised voice from 93.7% to 97.8% over 30 seeds.
The receiver still missed voice that shared its frames with positions, and then reported no queue. With that fixed, voice is 99.4%, and no seed fails, where 17 did.
That rule first applied beside bulk too, and positions alone could start reductions. Voice in `multicast-beside-bulk` fell to 82%, and `ThinSatelliteTest` failed.
Positions now keep their own controller while the link carries a lower class or no voice, and that voice is 98.9% over 8 seeds, against 99.5% without the budget.

The peer count's few bytes resample every scenario with a hub. With the count in each answer to a ping, one fixed seed of `mesh-node-queues` and one of `allocator-faults` failed,
although 20 and 16 seeds were no worse. They pass with the count once a second, which is chance and no gain: `allocator-faults` fails 6 of 32 seeds without the budget and 7 with it.
Its bulk averages 2,080 and 1,923 kbit/s there, and three seeds fall from over 2,600 to about 500 or less, for a reason that is not known.

With real daemons, two runs of the scenario without its group flows each delivered all 4,800 commands within 55 ms, and nothing late. Voice was 99.9% in the first, whose emulator lagged by up to 18 ms,
and 96.5% in the second, which had another seed and the rules for a contended link.

## A loss of video that was chance

The budget was first set aside, because seed 2 of `fleet-no-lte` decoded 41.4% of its frames against a floor of 41.5%, and seeds 1 to 8 fell from 44.1% to 43.1% (±0.9).
Those seeds were compared because one of them had failed, which biases the result.

| Check | Result |
| --- | --- |
| 16 fresh seeds | 43.4% without the budget, and 43.2% with it. The difference is −0.2 ±0.8. |
| The worst of them without the budget | 39.5%, well below the floor |
| Seeds 1 to 8 with the budget's wire format, but no limit and no economy | 43.8% |
| A trace of the frames sent under a limit or the economy | On the mesh, they are in the first second of the traffic and at its end. The others are pings on the dead LTE link. |

The low tail is that of the video's allocation, so the floor was kept and the allocation improved. The guess that the peer count's bytes cost video was wrong.

## Wrong guesses

| Guess | What happened |
| --- | --- |
| Commands can have fewer copies on a limited link. | `timing-delay-steps` fell from 99.0% to 95.0%, even with that rule only for a second after a queue. |
| A path should get longer to answer behind a queue. | Without that grace, the scenario's commands were the same, at 99.41%. It was removed. |
| A lower quantile than the median resists jitter. | The scenario fell from 99.4% to 99.1%, because a sparse sender's frames meet no queue. |
| A queue is not Kestrel's while a node sees little load. | Spokes then waited for the hub's report, and 7 of 12 seeds failed. |
| Any silence of two answers is a sign of overload. | At 30% loss it was constant, and `air-talk-spurts` fell to 96%. The silence must now be unlikely at the measured loss. |
| Positions should share the rate on every link. | On a link of two nodes, their own controller then lacked acknowledgements. They share it there only beside voice, and without a lower class. |
| Broadcasts should economize as a precaution too. | `multicast-fleet` fell from 99.95% to 99.15% on an idle 50 Mbit/s mesh. |
| A relay should enforce its rate on every relayed frame. | It got no more than one talker, and relayed voice fell to 2 to 7% in the heavy draws. |
| A new path's delay can be judged like any other. | Unmeasured jitter started the limit, which held back the pings that measure jitter. In one of 200 `lone-link` draws, video then never started. |
| `GroupPacer` would be unaffected. | A pause of the budget left it two samples of one member, whose own delay it took for a queue: voice stopped for 3 s. It now needs two members to agree. |

## Unsolved

- The steady state of heavy overloads misses 99.9% of commands, and many talkers that start together cost a gap of up to 2 s.
- Group voice passes `GroupPacer` and the budget in series, and recovers slowly. The budget should replace that pacer and the queue estimate of `OverheadBudget`, but sets no limit beside video yet, where they are still needed.
- First transmissions of commands are limited only on [a contended link](bugs/own-queue-taken-for-delay.md#stalls-plateaus-and-other-senders), and commands that alone exceed a link are still mostly lost.
- In the relayed draws, the routes' acknowledgements, pings and copies travel as commands: in one, 1,650 such frames a second carried 200 commands over two hops.
