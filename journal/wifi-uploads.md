# Uploads on Wi-Fi

## The problem

[Two dozen uploads saturated a Wi-Fi mesh](bugs/uploads-saturate-wifi.md), and half of the post's commands were missed. Each upload kept its own wait near the target of 2 ms plus the jitter, and was
satisfied. But senders take turns there, so a sparse sender waits for one turn of each other one. A wait of 4 ms meant ten waiting senders and no idle airtime. Any node that needed over a tenth of the
airtime, such as the post or a drone with video, then queued without limit.

The uploads also wasted the medium. They paced single frames and pairs, each of which paid 0.19 ms for a turn and 0.17 ms for its bytes, and needed acknowledgements.

## Options

"Post" is the case `wifi-uploads-starve-post`, and "pilot" is `wifi-uploads-beside-pilot`, whose video has another receiver than the uploads. Both ran for 20 s, on 2 seeds.

| Design | Post: commands missed | Late | Bulk, Mbit/s | Pilot: frames | Bulk, Mbit/s |
| --- | --- | --- | --- | --- | --- |
| Before | 42% | 11,224 | 20.9 | 5% | 23.6 |
| Uploads yield to the queue of the frames that they receive | 9.2% | 1,559 | 19.6 | 23% | 21.8 |
| And every second burst is up to 2 ms of airtime | 1.2% | 0 | 19.7 | 44% | 24.5 |
| And every burst is | 1.6% | 0 | 20.0 | 38% | 25.0 |
| Bursts of 3 ms, and up to 200 ms apart instead of 100 | 0.06% | 0 | 17.9 | 80% | 22.0 |
| Bursts of 4 ms, and growth ends at half the contention (chosen) | 0.09% | 0 | 16.0 | 95% | 19.9 |

Longer bursts do two things. They share one turn, and they make the same wait correspond to fewer waiting senders, so the medium has idle time. The interval matters because most uploads are slow: at 300 kbit/s, 100 ms hold only three frames.

The rules apply to a peer in the link's subnet with a round trip under 20 ms, on a medium that carries three frames in 4 ms. The inbound queue counts only among six nodes or more: for a lone pair, unmeasured jitter looked like one.

## Wrong guess

*A lower target would leave idle airtime.* Beside bursts of 2 ms, targets down to 0.5 ms and slower growth gave the pilot 54 to 89% of the frames, in no order. Those runs had a fault in
[the assured rate](assured-rate.md), which let most of each burst pass uncharged, so they say little about the target.

## Video

`wifi-fleet` decoded three quarters of its frames. Its mesh of 65 Mbit/s delivered 15, because 2,200 of its 3,600 packets a second were small, and each took a turn. Drones with LTE also kept half of their video
on it, beside drones that had nothing else. Three seeds, whose mean has an error of about 3 points:

| Change | Frames | Longest freeze, s | Bulk, Mbit/s | Small packets a second |
| --- | --- | --- | --- | --- |
| Aggregates alone | 76% | 8.6 | 5.1 | 2,300 |
| Grants carry each medium's utilization, and a stream leaves the fuller one | 82% | 6.3 | 3.2 | 2,170 |
| And a peer with a path on such a mesh acknowledges video after 20 ms instead of 8, and spends a quarter as much on it (chosen) | 86% | 3.5 | 4.3 | about 1,850 |
| The same only for paths with under 2% loss | 83% | 4.8 | 3.4 | 1,840 |
| *Rejected,* on top of the previous row: allocate 80% of the capacity | 79% | 5.2 | 3.6 | |
| *Rejected,* likewise: video in bursts of six, with a wider window | 84% | 5.6 | 2.2 | |

On six fresh seeds, the frames rose from 73.9 to 88.6%, the longest freeze fell from 7.1 to 2.9 s, and bulk fell from 6.6 to 4.0 Mbit/s.

An independent tester (a model) found that the aggregates alone did not cure a whole fleet of 58 nodes, whose mesh carried 3,400 small packets a second. Its two nodes without another link got 75% of their commands, against 84%
before (5 seeds). The two changes for video took them from 79 to 93%, the small packets to 2,550 a second, and the late packets from 33 to 9 (4 seeds).

## Pauses and the window

With fewer small frames on the mesh, `wifi-fleet` still decoded 91% of its frames. A trace of the lost blocks showed whole streams unsent while their path had no queue, all at the same moment. One path with 60 ms of
excess delay, usually the post's own or a distant drone's, made the post ask every loaded peer for a pause of 200 ms or more. That rule keeps other nodes from taking Kestrel's queue for their link's delay, which
[an idle gap](verified-delay.md) now has to prove anyway. It no longer applies on an allocated medium. A pause for a class that is actually blocked remains.

Between the pauses, frames waited 60 to 90 ms for their window, which allowed for reports after 8 ms where they come after 20.

| Change, 4 seeds | `wifi-fleet`: frames | Bulk, Mbit/s | The main job on Wi-Fi, 16 s with light uploads: frames |
| --- | --- | --- | --- |
| Before | 91.1% | 9.4 | 97.1% |
| A window 23 ms longer, alone | 95.1% | 7.4 | 94.4% |
| That, in bursts of ten frames | 93.2% | 7.1 | 94.0% |
| No such pause, alone | 95.1% | 9.7 | 97.4% |
| Both | 98.0% | 7.6 | 99.3% |

On eight other seeds, 23 ms gave 99.1% and 13 ms gave 99.2%, with 7.1 and 7.3 Mbit/s of bulk. So a local path's window is 12 ms longer. The wider window alone had lost frames in the main job, presumably because its
queue started more pauses.

*Rejected:* no such pause on private paths either. `pair-lte-swing` and `air-low-orbit` gained 2 points of frames, and the two `carriers` scenarios missed 0.04 to 0.07 points more commands (6 seeds).

## A mesh without a subnet

With all of the above, the main job on Wi-Fi decoded 99% of its frames in the simulator and 88% on real daemons behind another emulator. A trace of the post's allocator showed no lease for 8 s, and a mesh that counted as
[private](private-paths.md). That emulator's interfaces are TUN devices, which have no broadcast address, so the daemon took no subnet from them. Every rule for Wi-Fi depended on that subnet, and the simulator gave one to every shared medium.
A radio with a point-to-point interface would do the same in the field.

On a link without a subnet, a peer now counts as on-link if the link has six nodes or more and the round trip is under 20 ms. The scenario key `point_to_point` reproduces the case.

| | Before | After |
| --- | --- | --- |
| Real daemons, the main job on Wi-Fi, one seed: frames | 87.7% and 88.4% in two runs | 97.0% |
| Its late voice packets | 35 in the first run | 0 |
| `wifi-point-to-point`, 4 seeds: frames; small frames a second | 87.1%; 2,540 | 99.2%; 630 |

Six or more separate links with such a round trip now count as one medium, unless they set `shared = false`. A mesh with a longer round trip and no subnet still counts as private until its streams have
saturated it four times, which in the main job is the first fall of the LTE rate.

## Left

Uploads hold the LTE cell of `wifi-fleet` for its first three seconds, until a lease starts. The allocator counts bytes, and reads 19 to 23 Mbit/s from a mesh that then carries about 11 of video. The remaining small packets are
mostly commands, their acknowledgements and pings.

The pilot's drone still misses about one of its 100 replies, behind its own keyframe. The lab does not model collisions, which grow with the number of waiting senders.
