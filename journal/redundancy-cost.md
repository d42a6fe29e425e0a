# Redundancy by cost, and radios with turns

## Problem

Every command took every fast path, planned for at least 15% loss, so a shared mesh carried copies that a radio and LTE
made needless. On a SiK radio, repeats and reports lengthened the air packets until commands were discarded as late.

## Decision

`plan_redundancy` adds transmissions, cheapest path first, until all paths together meet a miss target, and the paths
without any one of them meet a looser one. A shared or metered path stops at looser targets than a private one, and is
planned at its measured loss. A voice copy that exists only for failover waits half its window, so packets share it.

| Commands on time in `pair-smoke-fades`, simulated, 8 seeds | |
| --- | --- |
| Every path, as before | 99.93% |
| By cost, repeats stop at the planned count | 99.73% |
| Private paths repeat until acknowledged | 99.79% |
| Also one copy on every path while any path fades (chosen) | 99.89% |

The first guess, that repeats on a stalled path were counted too early, did not close that gap.

## Radios with turns

A radio merges what waits for its turn into one air packet, so a prompt repeat delays its original and is lost with it.
`TurnDetector` measures the wait from inbound frames, because a report describes only the last frame of a turn.

| Sticks on time in `serial-sik`, 10% loss, 8 seeds | |
| --- | --- |
| Before | 89.2% |
| No prompt reports | 88.9% |
| No rate control | 86.8% |
| Neither, with no repeats, or repeats every 10, 20 or 30 ms | 88.7%, 90.1%, 92.1%, 91.0% |
| Repeats every half turn, no prompt reports (chosen) | 92.3% of all commands |

The receiver accepts about 66 ms and a cycle takes 74 ms, so most lost air packets cannot be repaired.

Repeats still harmed a slower radio. With 25 Hz sticks of 36 bytes at 10% loss on 24 kbit/s, 31% missed with them and 15%
without, while `serial-sik` missed 7% and 12%. They now stop above two thirds of the radio's rate, which gives 15% and 7%.

| Commands missed beside TCP on a lossless radio with turns, 24 or 40 seeds | |
| --- | --- |
| Before | 13% |
| A new command passes the pacer behind a frame of a lower class | 2.5% |
| Also lower classes wait for one and a half turns instead of one | 1.25% |

Fragments of 64 bytes had gained 4 points. A repeat at the end of the window also lengthened the air packet with the
command's last bytes, so a radio with less than 3% loss gets none.

## A transfer above the radio's rate

Seconds with real daemons on 24 kbit/s, unsigned / signed, one to three runs each:

| | 500 parameters | 27 kB log |
| --- | --- | --- |
| The bare radio | 11.4 / 15.6 | 26 / 33 |
| Before | 15.2 / 27.7 | 50 / 51 |
| Transfers are shed until the queue is a quarter full | | 63 |
| The older half of the queue is shed at once | | 50 |
| Three changes below | 12.9 / 19.2 | 27 / 34 |
| Also the full rate, and a longer timeout for resends | 11.3 / 16.9 | 20 / 26 |

The first two attempts failed because state was thinned only after 500 ms, so it kept the queue long. The three changes
were measured only together:

- The whole backlog of transfers is shed at once, and state is then thinned whenever a transfer waits behind it.
- Reports wait for a frame with data. As frames of their own, they took 9% of the radio. This is kept only for radios
  with turns: elsewhere it raised the missed commands of `serial-frequent-stalls` from 0.11% to 0.46%.
- Telemetry frames last up to 50 ms where no command has been sent for a minute. A log message had taken two frames.

The wait for a turn had also passed for a queue, which held the pacer at 91% of the rate. At 10% loss, parameters still
took 44 s against 16 s. The guess was shedding at the vehicle. The cause was at the ground station: of ten requests sent
together, those that had waited 60 ms were skipped as stale commands. Sending them gave 16 to 19 s.

## False alarms on a radio

A command counted as missed when it expired without an acknowledgement, and a radio's reports covered only 24 frames.

| False alarms in status, 6 or 8 seeds | `serial-failover` | `serial-half-duplex` |
| --- | --- | --- |
| Before | 262 | 13 |
| An expired command waits 300 ms for its acknowledgement | 281 | 4 |
| Also reports of 48 frames | 60 | 0 |
| Also reports of 80 frames (chosen) | 5 | 0 |
| Also reports of 128 frames | 17 | 0 |

## An overloaded voice or position flow

Its packets waited until they could just meet their deadline, and then all arrived late. The receiver asked for a pause,
which also held commands: 32% missed on a 50 Mbit/s mesh, and 0.07% of the voice arrived. Under a backlog, a packet is
now dropped after half of its deadline. Then 0.05% of commands miss, and 85% of the voice arrives.
With real daemons, a position flood still caused pauses that cost 3 to 6% of commands. Commands now ignore a pause after
large voice or position frames, and none missed in two runs. One simulated voice seed of three later missed 13%, for a
reason that was not found.

## Overloads toward other peers

`tests/engine/overload_test.cpp` adds up to three flows of 0.8 to 2 times the links' rate to 100 Hz commands. Flows to a
second peer share the sender's queue, and each path's model knew only its own frames.

| Of 30 seeds | Seeds that lose more than 0.05 points | Worst loss |
| --- | --- | --- |
| Before | 18 | 83 points |
| Every path of the link gets the commands' queue limit | 14 | 57 points |
| Also commands ignore a pause | 14 | 43 points |
| The limit, and `SharedBacklog` (chosen) | 8 | 8 points |

The first guess was the pause, which had held commands behind an overloaded voice flow. Over 60 seeds the chosen design
loses 0.6 points on average and 18 at worst, on a link of 1 Mbit/s. The cause of that remainder was not isolated.
With one peer, 5 of 60 seeds lose more than 0.05 points, and 1.3 at worst. The test therefore bounded only the means.

After later changes to the queue model, 1 of 60 seeds loses more than 0.05 points with one peer (0.15), and 7 with two (1.75 at worst).
The test now bounds each of its 20 seeds for one peer.
