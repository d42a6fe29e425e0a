# Block sizing and parity

All figures are from the simulator. "Six streams" is six 4 Mbit/s streams on one mesh at 30% loss, about 90% loaded.
"Half" is the 53-node fleet with LTE down for half of it, which puts six streams on the mesh beside everything else.

## Per-frame against time-bounded blocks

A block closes at the frame's last packet, at 64 packets, or 20 ms after its first. Longer blocks need less parity in
one round: for a 0.1% miss rate at 30% loss the binomial tail asks for 2.25 times the source at 13 packets and 1.97 at 26
(arithmetic). But they delay the first report by a frame or more, and what saves airtime is the number of rounds that
fit the deadline. Per-frame blocks with rounds measured 1.70 times the source, headers included. So blocks that span
frames were not built. Time-bounded blocks remain for streams without frame marks, and for paced encoders.

## Proactive against incremental parity

| first round | wire rate for 4 Mbit/s at 30% loss | frame delay, p95 |
| --- | --- | --- |
| Proactive: 0.5% chance to need more | about 9.0 Mbit/s | 31 to 45 ms |
| Incremental: 50% chance | 6.8 Mbit/s | 160 to 176 ms on a loaded mesh |

Both are in use. The choice follows the queue that *other* senders have held over the last second. A first version used
the 150 ms average, and oscillated: each calm moment added 35% of load.

Aiming the early rounds elsewhere gains nothing: with five streams, 30%, 50% and 70% gave 37.4, 36.8 and 36.4 Mbit/s, and
99.8%, 99.0% and 98.0% of frames. *(Replaced: [tuning by regression](congestion-control.md#tuning-by-regression) moved the 50% to 33%.)*

## The final round is where the waste is

A block that is unreported at its last chance must be topped up to a small failure chance, which for a whole frame is 2.3
times its source. Under load that is a positive feedback: a queue delays reports, more blocks reach the final round
unreported, and the queue grows. The mesh had two stable states, and a burst moved it to the bad one.

| change | decodable in "half" |
| --- | --- |
| Final failure chance of 0.2% on average, lower for early frames of a group | 0.88 |
| Up to 11 times higher behind a backlog or a standing queue | 0.91 |
| Up to 21 times higher | 0.95 |
| Also wait for partial reports instead of sending the final round early | 0.98 |

**Wrong guess: more protection under stress.** Every step that sent *less* parity on a loaded link delivered more frames.

**Wrong guess: send the final round early when its report cannot come in time.** It helps on a private link, where late
parity queues behind the next frames (0.49 to 0.53 on swinging LTE), and hurts on a shared one. It now depends on
contention.

The margin before the last chance is 17 ms. With 6 ms, five streams fell from 0.99 to 0.95, because the queue grows
between its measurement and the shard's arrival. With 20 ms they cost more parity under contention. *(Replaced:
[tuning by regression](congestion-control.md#tuning-by-regression) made it 23 ms.)*

Faster reports (4% of the traffic instead of 2.2%, after 4 ms instead of 8) changed nothing measurable. *(Replaced:
[tuning by regression](congestion-control.md#tuning-by-regression) found a gain, and set 5 ms.)*

## Silence is not loss

The first version resent a shard whose report was overdue. In a growing queue every report is overdue, so it doubled the
load exactly when the link was full, and the mesh buffer overflowed once a second. Now silence counts only if another path
can take the repair, and reports of earlier frames postpone it. That in turn hid a link that had slowed from 8 to
2 Mbit/s, whose reports keep trickling in. So a path that another has overtaken by 40 ms loses the benefit of the doubt.

## Fades

| repair in 20 ms fades at 30% loss | decodable | bulk beside it, Mbit/s |
| --- | --- | --- |
| Resend the deficit every 14 ms in the last 56 ms | 0.65 to 0.81 | 31 to 34 |
| Cover the deficit once on each of two paths; no verdict of loss without a report | 0.967 | 35.7 |
| Also cover the first round twice while capacity is spare | 0.988 | 36.2 |

The first row was so poor mostly because of false verdicts. A fade on the way back made the path look failed, its frames
counted as lost, and the sender then shed the rest of a group that had arrived whole. Later changes to pacing cost about
three points here, and starting the repeats 25 ms earlier won them back (0.956 to 0.982 over ten seeds).

## Parity for TCP

A resend stalls an ordered flow for a round trip. At 2% loss and 3,000 packets a second the flow is always stalled, its
round trip doubles, and Linux leaves slow start at 90 packets. Striped default flows therefore get parity while their
queue is empty, which is exactly while TCP is the limit. At 30% loss, simulated goodput rose from 33.2 to 38.2 Mbit/s.
At 2% the gain came instead from not running a second slow start under TCP's own: 54 to 60 Mbit/s with the real kernel.
Dropping one packet at a time from a long queue replaced a tail drop that lost 1,041 packets at once.

### What limits one flow at 30% loss

`pair-tcp-smoke` gave 28.6, 30.6 and 39.2 Mbit/s with real daemons of e72022e, against 35.8 to 38.0 with ba2e32f, which looked like a
regression. The simulator showed none (36.5 and 36.3, eight seeds). Nine more real runs of each, on a busy host, gave a mean of 34.6 (worst 29.2) against 36.0 (33.5).
`ss -ti` on the sender showed two limits, and both come from the round trip's variation, since a repair adds 50 ms or more to a path of 40 ms.

- **CUBIC** carries about 42 Mbit/s once its window has reached 1,200 packets. HyStart takes a repair for a queue, and a flow that leaves slow start at 318
  packets needs eight seconds to get there. In 16 starts each, slow start ended at 180 to 250 packets twice with either build, and those runs were the slow ones.
  So the slow runs have a cause that both builds share. The runs are too few to rule out a difference of about 1 Mbit/s.
- **BBR** stays at 19 to 21 Mbit/s with no loss and, most of the time, a window that is not full. It raises its rate for one minimum round trip of 40 ms, and measures
  over the actual one of about 100 ms, which probably dilutes the gain below the noise. Spare parity fills the rest of the mesh, and LTE stays idle.

A receiver that held every packet to the delay of two repairs would give both a constant round trip. It was not built: it would double the
delay of every interactive connection on a lossy link.

## Small blocks

**A 300 kbit/s stream lost 18% of its frames on a satellite at 2% loss.** Its two packets shared one datagram, so one loss took
both, while the parity was sized for independent losses. With a frame for each shard, 1.3% are lost (six seeds).

In the load sweep, parity exceeds the source, because a small stream's own pacing delays every block into its final round.
Pacing such streams three times as fast, or giving them a burst allowance, cut the load at 50 pairs from 47 to 38 or 41 Mbit/s.
At 100 pairs it lost 5 to 7% of commands and a fifth of the useful rate: the slow pace is also what makes the queue rise
gradually enough for admission by chance. Neither was kept.
