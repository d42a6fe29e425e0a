# Node summaries

## The problem

An independent tester (a model) asked a post why a drone had lost its video. The post knew that frames had stopped, but only the drone knew whether its camera, its
modem or the mesh was the cause, and the remedy was to log in there. Of a vehicle's other links, and of a pilot's commands, the post knew nothing.
[Earlier summaries](fleet-state.md#summaries) were removed with the roster.

## The design

The fleet's thread builds a summary from each sample of the status, and tells the engine how much it differs from the last one that had a change. The engine keeps only the
newest for each recipient, and decides when to send it. So a waiting message is never stale, and nothing queues during an outage.

| Question | Choice | What lost, by analysis |
| --- | --- | --- |
| Who gets one | Each peer with the role `post`. A receiver of video gets its own streams. | A subscription needs two more messages for each connection, and lets any peer ask for the names of the others. |
| Class | Position, which delays no command or voice, passes the link's scheduler and budget, and takes a radio when nothing else is left | The default class needed a special case for full radios before. The bulk store would write each one to two disks. |
| When | On a change, until it is acknowledged, and on each connection | A periodic one makes an idle post's traffic grow with the fleet. |
| Many nodes at once | The acknowledgement has the number of reporters, and each waits a random part of 25 ms times that | Polling at the post's pace delays the one drone that matters behind 999 vehicles. A sent stream's state is exempt from the wait, because few nodes send video. |
| Content | Codes, whose text and remedy are the post's | Sending the alerts' text takes several times the bytes, and most of a node's alerts are about its own idle peers. |
| The link of commands | Measured where they arrive | The sender knows only which links it may use, and a post is often not the sender. |

The post's own count of frames still decides whether a stream has stopped. The summary adds the cause to that alert, so one line of the log answers the question.

A peer controls its summary. Its names must be valid names, and it raises at most one alert of each kind, whose key has none of its text, so it cannot fill the event log.

## An outage that the post could not hear of

The reason matters most when the drone has no path to the post. Each link and stream therefore also carries its last outage, with a number, and the post logs one that it did not see.

The first rule took an outage as seen if any summary had shown it. But the first summary after an outage can show only its last second, as "being shed", which hid 13 s without video
in a unit test. An outage now counts as seen only at its worst state.

## Cost

The simulator with `--set summaries=true` against `false`, on seeds that were not used before. Changes have their 95% intervals.

| Scenario | Commands on time, worst pair | Decodable frames | Uploads |
| --- | --- | --- | --- |
| `scale-incident`, 1,000 nodes, 3 seeds | 100% in every run, with and without | 100% | 219.9 to 219.8 Mbit/s |
| `fleet-smoke`, 8 seeds | 100% without. With them, 99.94% in two runs, which is one missed command. | 96.0% to 96.7% (+0.7 ± 1.1) | 71.3 to 70.6 Mbit/s (-0.7 ± 0.5) |

That suggested a loss of 1% of the uploads, but it was chance. On 24 further pairs of seeds (400 to 423), no metric changed measurably:

| `fleet-smoke` | Without | With | Change |
| --- | --- | --- | --- |
| Uploads | 70.83 Mbit/s | 70.90 Mbit/s | +0.07 ± 0.35 |
| Decodable frames | 95.99% | 95.78% | -0.21 ± 0.37 |
| Commands on time, worst pair | 99.997% | 99.990% | -0.008 ± 0.009 |
| Voice on time | 99.779% | 99.770% | -0.009 ± 0.039 |

The worst run of each side missed one command of one pair. `scale-incident` has no failures, so it measures the steady state and not a change on all nodes, whose rate only
`SummarySpreadTest` bounds, with 200 nodes. No run had several hops.

`fleet-smoke` with 53 real daemons, four alternating runs each, beside a build from before the summaries, with the role `post` in both:

| | Missed control commands of 19,200, and the link emulator's lateness at p99 | Decodable frames | Uploads | Busiest daemon |
| --- | --- | --- | --- | --- |
| Without | 0 (0.5 ms), 6 (2.0), 1 (2.8), 21 (4.9) | 92.8 to 95.5% | 68.4 to 71.0 Mbit/s | 0.69 to 0.75 cores |
| With | 7 (2.3), 3 (3.4), 11 (4.8), 21 (5.2) | 92.5 to 94.9% | 53.2 to 70.3 Mbit/s | 0.63 to 0.73 cores |

The runs had five cores of a loaded machine, and seven of the eight were disturbed. The misses follow the emulator's lateness on both sides, so they are inconclusive. No packet was late or duplicated.
