# Commands on a radio, and on links that fail

Figures are from the simulator, as the share of commands within 80 ms on the worst pair.

## How many repeats

Each transmission adds the negated logarithm of its path's loss to a packet's score, and repeats stop at one in a million.
That is far beyond the promise, because a path that has just died still scores. Repeats go to uncontended paths first, so
52 command streams cost the shared mesh about 1 Mbit/s.

On UDP a repeat is a bundle, because the frame's 55 bytes of headers dwarf the commands. On a radio it is one parity
symbol over the unacknowledged packets: 41 bytes against 96 for three 23-byte commands.

## What was wrong in the first version

| fault | before | after |
| --- | --- | --- |
| Reports on a radio are 60 ms apart. Their absence was read as a queue, so repeats stopped as pointless. | 0.9944 | 0.9997 |
| Bulk fragments took every gap between repeats, and the repeats that they delayed were skipped. | 0.9879 | 1.0 |
| A flooding flow's 200-byte frames blocked the radio for 26 ms each. | 0.916 | 0.9998 |
| Reports rode only on the first frame of a pass. When that path died, the other looked dead too. | 0.9986 | 1.0 |
| Reports for the radio went into a clogged LTE uplink, so the radio looked dead. | 0.998 | 1.0 |

The second and third were fixed together: a radio makes up for delayed repeats, plans for 8% loss instead of 15% so that
something is left over, and cuts commands at 124 bytes. Between command flows the lighter one has priority. Byte fairness
was rejected on paper, because control needs 84% of the radio at 30% loss and would get half.

## A radio slower than configured

| controller | 32 kbit/s radio configured as 64 |
| --- | --- |
| Cut in every window that shows a queue | 0.914; it fell to 9 kbit/s and took 10 s to recover |
| One cut by the queue's growth, a pause to drain it, older samples ignored | 0.976 |
| Approach the rate that last filled the buffer at 0.3% a second *(replaced in the next section)* | 0.9992 |

### Stalls were taken for a slow radio

The audit of 53 real daemons missed 2.5% of a drone's commands while only its radio was left, where the simulator missed 0.06%.
The guess was competition from voice, position and bulk. Adding those to the simulation changed nothing. The post's log had the
cause: it rated 64 kbit/s radios at 31 to 46. The emulator had stalled about 20 times for 30 to 60 ms, each stall left a queue, each
queue cut the rate, and the slow approach kept it there. `serial-stalls` reproduces it.

A queue does not show that a radio is slow, but the rate at which it serves that queue does: the bytes between two queued frames,
over the time between their arrivals. The slowest interval is left out, because it may hold a stall. Missed commands, as the mean of 12
seeds, or of 6 for 600 s:

| Controller | `serial-stalls` | `serial-slow-radio`, 60 s | 600 s |
| --- | --- | --- | --- |
| Cut at every queue | 0.174% | 0.221% | 0.133% |
| Measure the rate; return to it on a cubic curve in 2 to 32 s | 0.100% | 0.218% | |
| With the changes of the next section, and no pause for a queue under 14 ms | 0.021% | 0.373% | |
| The same, but 60 s once two measurements agree | 0.029% | 0.139% | 0.260% |
| The same, with the pause | 0.033% | 0.073% | 3.5% |
| **Hold 95% of a confirmed rate for 60 s, then add 1% a second** | 0.033% | 0.100% | 0.058% |
| The rate configured correctly | | | 0.019% |

The gentle curve was a wrong guess. It filled the queue so slowly that the delay estimator took it for a longer route, and one
seed missed 19%. The first version also took two idle pings that each waited for a time slot for a backlog, and rated a half-duplex
radio at 5 kbit/s in 1 of 40 seeds. A backlog now ends at any gap between frames that is longer than its queue. On a multipoint radio a queue counts only if no other peer has reported an empty one in 1.5 s, so that one faulty
peer cannot slow the radio for all.

## When only the radio is left

`serial-failover` cuts all other links every 4 s at 30% loss, and missed 0.230% of a drone's commands. Traces of the misses showed three
faults. They were fixed together, which gave 0.018% (12 seeds); with cuts of 17 s, 0.155% became 0.044%.

| Fault | Fix |
| --- | --- |
| Three or four lost reports failed the radio. A failed path carried only the newest command, two or three times, with long headers. | For 1 s it repeats at its full rate, with one long header in 50 ms. Slower detection was rejected on paper: the move to a satellite would exceed the 500 ms gap. |
| The radio shared the repeats with links that had just died, and so sent two frames for each command during the 150 ms that detection takes. | A dedicated radio always repeats enough for 0.01% by itself. It carries nothing else at that time. |
| After a false alarm its parity covered the 500 ms old commands that the satellite had, and fresh ones got none. | A radio repairs only what can still meet the short deadline. |

With real daemons, in one run of 120 s each, `serial-failover` went from 0.41% missed to none and `serial-stalls` from 0.29% to 0.018%.

Today the scenario misses 0.06% over 8 seeds, against a bound of 0.1%, so about one seed in six fails. Nearly all misses are spread evenly over the cuts, which are a quarter of the time, and are not caused by the
failover. They match the radio's own rate for 23 bytes at 30% loss, which is 0.17% without other traffic. Only more repairs within the deadline would help: shorter frames, or fewer reports on the same radio.

A count of the frames then showed that each was 7 bytes longer during the cuts, exactly when the radio was alone. Its own reports are slow and lossy, so over seven commands were unacknowledged, which the
compact header could not state. Its highest value now stands for any distance up to 23. The misses fell from 0.065 to 0.025% (6 seeds), and no seed failed instead of two.

**The three fixes did not solve it under the audit's load** (see the next section). In 15 minutes at 2b974cc, with the emulator lagging by up to 69 ms, the radio alone missed 0.05% when
the post was cut (0.32% before) but 1.0% of 6,203 commands when one other node was (0.41% before, on another seed). 17 of the post's 33 warnings
still rated a radio at 50 to 58 kbit/s. One vehicle got nothing for 600 ms.

Reports on a radio are 15 ms apart instead of 60 while its way back is under 60% busy and no UDP path is alive. The sender then stops
repeating what has arrived. Over 6 seeds of 600 s, `serial-multipoint` went from 0.180% to 0.085% and a dedicated radio from 0.036% to 0.032%.

## A stall of 30 ms cost 140 ms of commands

The audit's misses on the radio alone stayed unexplained for a long time, and were put down to the emulator's lag. Listing each miss
beside the measured lag showed that this could not be all: a lag of 10 to 31 ms was followed by two or three lost commands at 10 Hz.
`serial-stalls` had hidden it, because it stalls only during its warm-up.

The cause is the radio's packetization. Frames that wait in its buffer leave as one air packet of up to 31 ms, which is delivered
only when it ends and is lost whole. While it is in the air, the next 31 ms of frames collect, so at 98.5% load that state lasts.
A 30 ms queue thus doubles, and turns six chances into one, until a report says so about 200 ms later.

Missed commands in 406 s at 30% loss, with saturated bulk and a stall every 2 s (means of 2 to 10 seeds):

| Option | 10 Hz, 15 ms | 10 Hz, 30 ms | 50 Hz, no stall | 50 Hz, 15 ms | 50 Hz, 30 ms |
| --- | --- | --- | --- | --- | --- |
| Before | 15 | 184 | 11 | 125 | 1,371 |
| Pause at the first report of a queue | 7 | 153 | 11 | 76 | 820 |
| Bulk leaves 20% idle | 1 | 30 | 7 | 105 | 1,109 |
| All classes leave 10% idle, always | 1 | 51 | 21 | 39 | 306 |
| The same with 20% | 1 | 24 | 76 | 93 | 224 |
| **10% for 60 s after any queue over 7 ms** | 1 | 51 | 11 | 40 | 300 |
| The same, and the pause at the first report | 2 | 51 | 11 | 40 | 300 |

The first guess, a faster reaction, gains little, because the report is the slow part. The second, that bulk holds the queue, is true only
at 10 Hz: at 50 Hz the commands' own repeats fill the radio as soon as reports are late. Idle time works without any report, since each
merged packet is then shorter than the last. It costs bulk a tenth, and doubles the misses at 50 Hz if no further stall comes, which is why
it is not always on. With a stall every 40 s, 73 misses became 41. `serial-stalls`, which has none after its warm-up, went from 1.1 to 1.9.

A stall of 45 ms still costs six commands at 50 Hz (13 before). With the merged packet's airtime it exceeds the deadline by itself.

Real daemons agree only in part. In two runs of 4,800 commands at 50 Hz, stalls of 30 ms cost 220 and 212 before, and 59 and 82 after. Stalls of 15 ms
cost 9 and 18 before, and 11 and 11 after. **The audit shows no gain:** outside LTE's returns, one node on its radio missed 0.17% and 0.13%, against
0.14% and 0.019% before. There every radio has had a queue within the last minute, and the idle time alone costs about 0.1% at 50 Hz in the simulator.

## A longer deadline lost more commands

Repeats were spread over three quarters of the deadline. On a radio each is one parity symbol, which repairs one packet, so at 400 ms there were
fewer symbols than losses. At 30% loss, deadlines of 200, 400 and 1,000 ms delivered 0.992, 0.709 and 0.693. A radio now spaces its repairs as
for 80 ms, and delivers all. The audit found it by accident, having raised the deadline to tolerate a slow host.

## Half-duplex radios

Frames that wait for a time slot leave in one air packet and are lost together. With 10 ms slots a deadline holds fewer than
three slots, so 10% loss leaves about 0.2% missed for any scheme (arithmetic). Kestrel misses 0.3 to 0.6%. Repeating at the
radio's full rate made that worse (0.457% against 0.349%, 6 seeds of 600 s).

## A busy mesh as the only link

Repeats that are spread over the whole window arrive late if another node's keyframes raise the queue meanwhile. On a
contended path without fades they now use the first 40% of the window: 0.9988 to 0.9994 on average over seven seeds. What
remains is a queue over 48 ms, when three keyframes and a burst of bulk coincide; it happens in about one run in six.
