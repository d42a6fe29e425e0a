# A radio's own delay and its queue

Figures are from the simulator unless they name real daemons.

## Problem

A radio below half of its configured rate delivered commands late. Of 400 radios drawn at 1.2 to 8 times slower than
configured, 176 did, with 28,595 commands up to 1.5 s old. Two estimates used the configured rate. The airtime of full air
packets passed for a turn, and a sixth of that rate passed for a pause although it still overloaded the radio.

On radios with the right rate, the allowance for that error, half an air packet, discarded commands that were on time.

## Decision

The receiver sees every frame of a point-to-point radio, so `RadioDelayEstimator` measures there, and a record tells the sender.

| Quantity | Evidence |
| --- | --- |
| Air rate | Air packets that were in the buffer when the previous one ended |
| Wait for a turn | The delay of a frame that entered an idle radio, less the airtime of its air packet. It must recur. |
| A longer delay | Single frames with idle gaps and one lowest delay, or a load of half of what the radio has carried since the rise |

| Change, each added to those above | Of 400 slow radios, with late commands | Late commands |
| --- | --- | --- |
| Before | 176 | 28,595 |
| The wait from send times alone | 104 | 19,017 |
| Only the receiver confirms a rise | 46 | 2,541 |
| The air rate from any lower bound | 10 | 104 |
| The air rate only after a backlog, and earlier waits corrected by it | 4 | 175 |
| A rise allows for frames that are locked to the radio's cycle | 2 | 25 |
| The final code | 0 | 0 |

Those 400 chose the design. Of 800 others, 312 had late commands before and 4 after (39,191 and 39 commands). Of 400 with a
rate that falls during the run, air packets of 8 or 64 bytes, or jitter, it is 163 and 16 (23,334 and 353). The `slow-radio`
family had them in 1 of 600 report seeds, whose turns held a single frame. Such frames no longer prove a longer delay, and 600 further seeds have none.
Without a change of rate, what remains is up to 6 ms late, where delay and turn come within 7 ms of the limit of a fast link.

| Wrong guess | What happened |
| --- | --- |
| The span of send times within one air packet is a safe bound of the wait. | The previous turn can carry a part of the first frame: 40 ms for turns of 36. |
| A lower bound of the air rate is always safe. | Sparse traffic gave 6% of the true rate, and a lossless radio delivered a third of its commands. |
| A confirmed rise should clear the measured service rate. | Corrections of 4 ms did so too, and the slow radio overflowed every few seconds. |
| Half a turn above the base delay is a queue. | False cuts of the rate lowered telemetry at 10% loss from 14.6 to 9.8 kbit/s. |
| Commands need not slow down in a pause. | 42 instead of 52 draws had a gap, but two took up to 13 s to recover from a restart. |
| 300 ms of repeats cover a false failure of the radio. | When the other links fail, its reports are lost with them for up to 700 ms. |

## Blackouts after a delay step

With turns, a step could go unconfirmed for 2 to 8 s. Commands that pass the pacer also passed the pause, a requested pause of 100 ms
ended between two reports, and a constant light load of merged frames gave neither proof. A third proof now accepts a load below 1/16 of the
measured air rate whose lowest delay is the same in two consecutive intervals.

The columns are 587 `lone-link` draws with a radio, and 300 radios whose rate falls by a factor of 1.2 to 8 during the run.

| Option | Gaps over the bound | Gap of draws 14639 and 20481, s | Falling radios with late commands | Late commands |
| --- | --- | --- | --- | --- |
| Before | 23 | 7.7, 8.4 | 23 | 845 |
| Commands obey the pause | 24 | 4.1, 2.0 | Not run | Not run |
| And the pause lasts 320 ms | 26 | 4.1, 2.0 | 26 | 1,005 |
| And one interval below 1/8 of the measured or 1/24 of the assumed air rate | 17 | 2.2, below 0.9 | 40 | 4,315 |
| Two intervals below 1/8 of the measured rate instead | 26 | 1.7, 1.6 | 38 | 2,664 |
| **Two intervals below 1/16** | 25 | 1.7, 1.6 | 27 | 1,042 |

The first guess was one interval below 1/8 of the configured rate. It delivered commands late in 26 of 600 `slow-radio` draws, partly
because it averaged a burst over the silence before it. The longer pause mattered beside that proof: draw 12650 went from 4.8 to 1.1 s.
The faster proofs were rejected because a late command is worse than a missed one.

In 987 other draws the worst gap fell from 9.3 to 6.4 s, but gaps over the bound rose from 31 to 39. In the worst, 43472, a rising delay
passes for a backlog, and the air rate falls to 963 of 16,000 bytes a second. Commit 89d5d29 shortened that gap to 2.2 s and was reverted:
of 3,000 `slow-radio` draws, 13 instead of 5 had late commands, up to 1.3 s old.

## Reports after a failover

`serial-failover` counted 36 commands as missed when 13 were, and status raised false alarms. The radio's frames were reported on a UDP
path that had just failed, and the first report on the radio no longer covered them. While a UDP path seems alive, a report on the
radio now fills its bitmap. A longer timeout for the confirmation, 700 instead of 300 ms, was not needed.

## Repeats on a radio with turns

They were half a turn apart. They now fill up to 70% of the rate, and less where the air packet after a turn would exceed the
slack. A flow above a third of the rate gets none: on 24 kbit/s, 36-byte sticks at 25 Hz and 10% loss deliver 75% with them and 84% without.

| 600 `lone-link` draws with a radio | Before | After |
| --- | --- | --- |
| Commands on time | 89.0% | 96.2% |
| The same in the 91 idle, steady draws | 93.2% | 98.7% |
| Those of them below 99.9% | 60 | 47 |
| Draws with a gap over the bound | 77 | 33 |

**Physics does not force those 47.** A command that just misses a turn has 17 ms left in the next one. At 128 kbit/s that holds six frames
of 2.6 ms, and 0.3^6 is 0.07%. But whatever is written during the other end's turn becomes one air packet, so about three attempts
remain, and 0.3^3 is 2.7%. Reaching the bound needs the phase of the turns to about 2 ms, which was not tried. 45 of the 47 have loss.

A SiK radio yields its turn when its buffer is empty. The receiver accepts about 66 ms of a 74 ms cycle, so a command gets one
or two air packets, rarely three, and misses 1 to 10% at 10% loss. `serial-sik` went from 92.8% to 93.8%. Utilizations from 60 to 100%,
and windows of 0.3 to 1 turn, gave 88 to 94%.

`serial-half-duplex` went from 99.54% to 99.64%. Its deadline holds 2.6 turns of about two air packets, for as many commands. Treating
its 10 ms turns like long ones gave 99.7%, and was not kept, because a USB adapter's latency would pass for such turns. `serial-stalls` stays at 99.87%,
the price of [idle time after a queue](commands.md).

The gaps that were traced were in ramps of the delay. A growing delay looks like an overload, so it is confirmed only after it stops growing.

## TCP beside commands

A command that follows a fragment at the end of a turn takes 5 + 37 + 13 + 9 = 64 ms, and is late if any other bytes are still in the buffer.

| Elastic share of the rate; wait after a command | Runs below 99% of commands | TCP, kbit/s |
| --- | --- | --- |
| 100%; 1.5 turns | Mean 98.0% | 11.3 |
| 80%; 1.5 turns | 9 of 120 | 8.8 |
| The same with fragments of 64 bytes | 0 of 120 | 4.3 |
| 100%; 2 turns | 4 of 200 | 9.5 |
| **90%; 2 turns** | 0 of 200 | 8.1 |

## MAVLink on 24 kbit/s

Resent telemetry now shares frames, and a burst of commands passes the pacer. A command that left together with a stick and a heartbeat
had waited there until it was late, and took 1.7 to 5 s with its retries. Seconds with real daemons and on the bare radio, as medians of three
runs and of five (one without loss):

| Loss | Signed | Command and its answer | 500 parameters | 20 mission items | 27 kB log |
| --- | --- | --- | --- | --- | --- |
| 0 | No | 0.22 / 0.09 | 11.3 / 11.3 | 1.8 / 1.6 | 19 / 28 |
| 0 | Yes | 0.59 / 0.12 | 15.8 / 15.6 | 2.4 / 1.6 | 23 / 35 |
| 10% | No | 0.84 / 0.08 | 19.6 / 16.3 | 6.6 / 5.5 | 31 / 64 |
| 10% | Yes | 1.1 / 0.09 | 22.9 / 24.3 | 5.2 / 4.6 | 40 / 81 |

Five runs just before the last two changes took 16.1 s for unsigned parameters at 10% loss. An answer keeps its order in the vehicle's flow, so it waits behind about
0.5 s of telemetry that is being resent.

## Packets on the mesh

`fleet-smoke` has 3,620 frames a second without video or bulk on its mesh, against a target of 3,000. About 1,120 carry commands, voice and positions,
690 acknowledge video and bulk, 260 acknowledge the others, 520 are pings and 650 answer pings. Answering an overdue ping on other paths only after a
recent earlier ping, and never for a slow path, gave 3,450. It cost voice in `timing-satellite-return`, and was not kept.
