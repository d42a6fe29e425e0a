# Priority where delay does not carry it

All figures are from the simulator. Bulk yields to video because it sees the video's queue delay. It does not see that
delay where each node has its own queue and airtime goes round robin, as in Wi-Fi meshes and LTE cells, nor behind a
token-bucket policer, which has no queue.

## Per-node queues

### What is possible

A fixed limit on each bulk sender showed that one number for all senders is enough. Means of 5 seeds:

| `air-shared-cell`, limit in kbit/s | 30 | 250 | 350 | 450 | 550 |
| --- | --- | --- | --- | --- | --- |
| decodable | 1.0 | 1.0 | 1.0 | 0.99 | 0.93 |
| bulk, Mbit/s | 0.5 | 4.7 | 6.6 | 8.5 | 10.4 |

**Wrong guess: with 10 ms of jitter, packet trains are useless as a signal.** They read about 10 Mbit/s in the idle
20 Mbit/s cell, but fall to about 7 at the last limit that works and to about 2 with no limit. Video fails once that
capacity is under 1.2 to 2 times its rate on the wire. That ratio is the *headroom*.

### The design

A sender that sheds frames with a headroom under 2.5 says so in a two-byte record. Its receiver halves the rate of every
elastic sender on that link, through the acknowledgements. If the video's packet trains then arrive 1.3 times faster, the
senders share a bottleneck: the limit stays, falls while video is starved, and otherwise grows by the spare headroom. If
not, it is undone after about 1.5 s, and the next experiment waits twice as long, up to 128 s for that peer and 32 s for
the link. Elastic traffic keeps about a tenth of its former rate, and a limit that stays near that floor for a minute is
removed and must pass a new experiment.

Two alternatives were rejected without being built. A broadcast of the video's delay needs a link that broadcasts. And a
forwarded delay says nothing while the stream is shed, which is nearly always in `air-shared-cell`.

In a common queue, packet trains measure the whole link, so the headroom is large and nothing is reported.

| step | measured effect |
| --- | --- |
| A decrease every 0.5 s | The averages lagged, so the limit fell to 108 kbit/s where 450 works. `air-shared-cell` passed 3 of 5 seeds, with bulk as low as 5.5 Mbit/s. |
| Every 0.75 s, and aim at a headroom of 2 instead of 2.5 | 10 of 10 seeds, 0.961 decodable, 8.9 Mbit/s. |
| Grow slowly above 70% of the limit at which video last starved | Over 90 s: 0.943 to 0.963, and bulk 9.8 to 9.6 Mbit/s. *Rejected:* 55%, which gave 0.967 and 9.0. |
| The baseline is at least the long average of the capacity | A private link had passed the experiment, because a noisy dip became its baseline. |
| One experiment at a time for a link, undone if it fails | `fleet-smoke` with per-node queues on the mesh: bulk 54.6 to 65.1 Mbit/s. Staggered experiments for six collapsing LTE links had multiplied their decreases. |
| Another path that is contended counts only with its current send rate | Six drones on a 20 Mbit/s common-queue mesh and a 100 Mbit/s cell: 0.16 to 0.99. The mesh's capacity had hidden the shortage. But `fleet-smoke` lost 5% of its bulk. |
| Such a shortage must last 3 s before it is reported | `fleet-smoke` loses nothing, and the six drones reach 0.86 in a run of 20 s, which includes that wait. |

### Results

Means of 3 seeds, with the reports switched off and on.

| scenario | decodable, off | on | bulk Mbit/s, off | on |
| --- | --- | --- | --- | --- |
| `air-shared-cell` | 0.003 | 0.979 | 16.4 | 8.6 |
| for 150 s | 0.003 | 0.961 | 16.7 | 9.6 |
| 5 vehicles that offer 8 Mbit/s each | 0.065 | 0.958 | 13.8 | 8.9 |
| 100 vehicles | 0.004 | 0.939 | 15.7 | 8.7 |
| 20% loss | 0.000 | 0.955 | 13.3 | 4.1 |
| 4 drones | 0.016 | 0.887 | 15.4 | 4.1 |
| one stream of 6 Mbit/s | 0.000 | 0.999 | 17.2 | 7.5 |
| a cell of 8 Mbit/s, streams of 1 Mbit/s | 0.045 | 0.905 | 5.8 | 3.9 |
| private links, the drones' at 2 Mbit/s, for 60 s | 0.000 | 0.000 | 47.9 | 47.9 |
| `air-node-queues` | 0.501 | 0.987 | 27.1 | 19.5 |
| 30% loss | 0.463 | 0.966 | 17.9 | 8.2 |
| 60 vehicles with uneven load | 0.518 | 0.981 | 27.1 | 18.7 |
| 7 drones | 0.633 | 0.960 | 15.8 | 6.5 |
| 12 drones, which do not fit | 0.462 | 0.562 | 6.2 | 0.8 |
| `fleet-smoke` with a steady shared cell of 60 Mbit/s | 0.293 | 0.567 | 54.3 | 44.3 |
| `fleet-smoke` with per-node queues on the mesh | 0.685 | 0.699 | 75.3 | 63.0 |

On common queues, over 5 seeds, `fleet-no-lte` and `congestion-bulk` give identical figures. `fleet-smoke` gives 0.931
and 0.930, with 74.8 Mbit/s of bulk both ways. `fleet-serial-only` keeps its video, and its bulk falls from 62.1 to
60.3 Mbit/s. `pair-lte-swing` gives 0.532 and 0.528 over 100 seeds, and no limit appeared in the six runs that were traced.

### What remains

- The last row is a poor trade. A private link that recovers during an experiment passes it by coincidence, and the
  limit then stays on LTE for many seconds. And on that mesh the video streams starve one another, because the arbiter
  needs a common queue: `fleet-no-lte` with per-node queues reaches about 0.26, against 0.46.
- Only traffic to the video's own receiver is limited. Bulk between other nodes of the cell, and relayed routes, are not.
- The simulator gives every node the same radio rate. Where rates differ, one limit in bytes is not one limit in airtime.

## A token-bucket policer

Bulk ramped to 26 Mbit/s on a policer of 10, because nothing showed a queue. The excess loss of that one burst then
counted as congestion for 7 s, video was shed throughout, and the cycle repeated. With a fixed limit on bulk every frame
was decodable.

While the bucket is empty, the delivered rate is the policed rate, once radio loss is divided out. An overload is a run of
intervals, each of at least 40 frames and 30 ms, that lose significantly more than the path usually does. The detector of
congestion-control.md must agree, which excludes fades: with fades of 30 and 150 ms and no policer, results were
identical. Elastic traffic then fills 90% of that rate, and every byte of video displaces a byte of it at once, so the
bucket is full when a keyframe comes. The detector is cleared when the overload ends. The estimate expires after 30 s,
doubling to 240 s, because a sharp overload measures the rate and a slow probe would only keep the bucket empty. *(Replaced: the
last paragraph of this entry raises the 90% to 97%, and shows that the detector does not exclude fades.)*

| step | `air-policer` |
| --- | --- |
| Before | 0 of 20 seeds pass: 0.16 decodable, 1.6 Mbit/s of bulk. |
| Leave out the first interval of an overload, and fill 85% | 5 of 10: 1.0 and 1.8 Mbit/s. The last interval is not saturated, and understated the rate by up to 15% in the two traced runs. |
| Leave out the last one too, and fill 90% | 20 of 20: 1.0 and 2.7 Mbit/s. |
| *Rejected:* ignore an estimate far below the earlier delivered rate | No gain at half of that rate. At 0.9 of it, a bucket of 1 MB fell from 0.91 to 0.38. |

| variant, 5 seeds | decodable, before | after | bulk Mbit/s, before | after |
| --- | --- | --- | --- | --- |
| 200 s | 0.21 | 0.99 | 2.0 | 2.8 |
| no video | | | 2.3 | 7.0 |
| 30 Mbit/s | 0.20 | 1.0 | 5.4 | 19.0 |
| 3 Mbit/s, a bucket of 30 kB, video of 1 Mbit/s | 0.24 | 0.90 | 0.7 | 0.5 |
| 25% loss, video of 3 Mbit/s | 0.44 | 1.0 | 2.2 | 1.2 |
| a bucket of 20 kB | 0.47 | 0.88 | 2.3 | 2.4 |
| a bucket of 1 MB | 0.05 | 0.91 | 2.7 | 3.3 |
| 10, then 7, then 20 Mbit/s | 0.21 | 0.94 | 3.4 | 6.4 |

The estimate belongs to one path, so it does not help when many peers each send a little through one policer.

## A cost for each packet

`air-packet-cost` gives bulk 2.1 Mbit/s where 4 is expected. No controller is at fault: bytes take 50% of the airtime and
4,600 packets a second take another 46%. A third of those packets are commands, sent in eight frames each, because repeats
on a contended path come early and so cannot wait to share the next command's frame.

| 5 seeds | packets a second | bulk, Mbit/s | commands, worst pair |
| --- | --- | --- | --- |
| As it is | 4,530 | 2.1 | 1.0 |
| Repeats spread over the whole window | 3,950 | 4.0 | 1.0 |
| A miss target of 1e-4 instead of 1e-6 | 4,130 | 3.4 | 1.0 |
| Both | 3,790 | 4.7 | 0.9997 |

Neither was adopted, because both spend the margin of commands for the sake of bulk.

**Wrong guess: the detector excludes fades.** One of 36 seeds of `pair-smoke-fades` took a fade for a policer, and bulk fell from
33 to 14 Mbit/s. An overload now gives no estimate if the path had fades before it. Filling 97% of the rate instead of 90% raised
bulk in `air-policer` from 2.8 to 3.4 Mbit/s with the same frames (24 and 48 seeds).
