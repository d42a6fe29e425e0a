# Bulk stopped beside video when the jitter was underestimated

**Found by** an independent tester (a model). Beside 4 Mbit/s of video on an idle 20 Mbit/s link, a rise of the jitter from 3 to 12 ms stopped bulk for good, and confirmed messages expired. [LOSS20](loss20-jitter-rise.md) had been fixed only for a path with nothing else on it.

**Cause.** The sender measures its jitter again when it is starved, and it judged that by the elastic rate, which counts the video too. The measurement would also have failed: frames keep their order, so pings among dense video all take the longest delay.

**Fix.** Starvation compares the rate with what real-time traffic leaves. Video and elastic traffic pause for up to 15 ms before and after each pair of pings. In 15 simulated rises beside video or voice, the geometric mean of bulk went from 0.2 to 3.4 Mbit/s, and no video frame was lost to the pauses.

**Failed attempt.** A pause only before the pings. The video behind them arrived with the second ping and replaced it in the acknowledgement, so most measurements saw no gap.

**Test.** The scenario `link-jitter-rise-video`: 7.9 Mbit/s against 0.4.

## Relays, restarts and several senders (LOSS38, LOSS39)

**Found by** the same tester, and by the family `spare-capacity`, which was written for it. In 51 of its first 200 draws an upload got under a tenth of its
share of the spare capacity, and in 36 under 3%.

| Cause | Fix |
| --- | --- |
| An acknowledgement names only the newest frame, so most pairs of pings gave no gap. Beside commands, a pair has a gap one time in six. | The probe is a train of six, and the receiver's `TrainSpanMeter` reports how long the trains took. |
| A relay put both pings into one frame. | A flag keeps the pings of a train apart on every hop, unless the route carries commands. |
| A new path's first capacity was far too low, so 10 ms of transfer time was taken off one of its first ten samples, and the jitter came out as 0. | Such a sample leaves the mean alone. |
| A rise of the delay by a few milliseconds was neither jitter nor a longer route. | A range that the trains explain is accepted with its minimum. |
| The range contained the clock offset, which drifts by up to 12 ms in its lifetime. | It is relative to the base delay. |
| The receiver took the jitter of several video senders for a full medium, and its lease shrank without end. | A video sender whose bulk is starved sends trains under a lease too. The receiver uses their jitter, and ends a lease that assumed far less. |
| Parity in advance for frames of one full and one tiny packet took four times the stream's rate, and the whole link. | It stops for 20 s once it displaces waiting elastic traffic. |

Before the limits under **Left** were added, 17 of those 200 draws were under a tenth, and 10 under 3%. The correction of the jitter from the differences of a starved sender's samples is deleted, because it took other senders' queue for jitter.

**Failed attempts.**

- Accepting a starved sender's range on trial, and keeping it if its share then grew. That left 10 of 200 draws under 3%. On a full medium the others yield, so the trial succeeds too: the commands of `air-fairness` fell to 94%.
- The same only below 32 kbit/s. It did no harm, and left 25 of 200.
- Telling a queue from jitter by the distribution of the delays. Their quantiles are the same.
- Separate frames for every report that a relay forwards. A reviewer (a model) found that four uploads then collapsed a shared mesh of 1.5 Mbit/s.
- Measuring routes that carry commands. Bulk then held a queue, and 6% of the commands missed. On a thin shared mesh, other senders' frames also come between the pings at the relay, and pass for jitter.
- Trains from every video sender under a lease. They cost a correct lease video on the seeds of `fleet-no-lte` and `wifi-fleet` that were examined.
- Growing a lease faster while it starves bulk. It ended the slow recovery after a dip of the rate, but `allocator-faults` gave bulk half as much again, and one seed missed its bound on video.
- Exact gaps of pairs, measured by the receiver: 21 of 200.

**Left.** On a relayed route with commands, and under a false lease whose video senders upload nothing, bulk can stay starved. Messages that would expire keep 1% of the path, but not against a lease. The case `relayed-bulk-starves-beside-commands` shows the first.

**The last four changes, compared afterwards.** On 16 new seeds each, commands and video did not change in `congestion-bulk`, `wifi-fleet`, `fleet-no-lte` or `allocator-faults`. Bulk fell by 22% in
`allocator-faults` and by 30% in `wifi-fleet`. Growing a lease faster again gave most of it back, but one seed of 16 then missed 0.7% of the commands, so it stays out. Against 724a2ab, the commands of
`congestion-bulk` are equal over 32 seeds (99.975% on the worst pair), and its bulk is 1% lower. Real daemons on a busy host had 99.8 to 100% in seven runs, two of them under 99.9%, and none late.

**Cost.** A new record in the wire protocol. Where each packet is expensive (`air-packet-cost`), the trains of starved senders cost up to 13% of the bulk.

**Tests.** `DelayEnvelopeTest`, `InitialJitterTest`, and four scenarios. The slowest upload's mean over 16 seeds, in kbit/s:

| Scenario | Before | After |
| --- | --- | --- |
| `relay-jitter-rise` | 6 | 980 |
| `relay-restart-uploads` | 349, and 40 on the worst seed | 590, and 580 |
| `link-jitter-rise-streams` | 594, and 0 on the worst seed | 793, and 753 |
| `video-parity-beside-bulk` | 10 | 426 |

## Recorded links, and routes with commands

A delay that wanders starved uploads in the same way. [Private paths](../private-paths.md) fix that on direct links and stop most false leases, and [load reports](../load-reports.md)
fix `relayed-bulk-starves-beside-commands`: its slowest upload has 835 kbit/s instead of 15.

Several uploads beside commands still starved on a mesh, after a rise of its jitter or a restart behind a relay. [The assured rate](../assured-rate.md) closed that.
Its tests are the case `mesh-bulk-starves-beside-commands`, the scenario `relay-jitter-commands`, `AssuredRateTest` and `ResidualJitterTest`.
