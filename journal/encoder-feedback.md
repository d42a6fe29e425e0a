# Encoder feedback

## Problem

Kestrel sheds frames but cannot make a stream smaller. When the mesh fails and a 2 Mbit/s satellite is left, a 4 Mbit/s
stream is shed entirely. The API streams a usable video rate, and `examples/adaptive_video.py` sets x264's bit rate from
it. The question was whether that rate really leaves a picture.

## Method

`sudo tests/system/recipe_video_benchmark.py --loss L --seed N` runs two real daemons on the links of
`scenarios/pair-mesh-satellite.toml`. GStreamer 1.22 encodes 640×360 at 30 frames a second, with a keyframe each second.
The mesh is cut at 10 s and restored at 45 s. A frame is decodable if it and every frame since its keyframe arrived whole,
judged from RTP sequence numbers. Up to six runs shared four cores of a busy virtual machine.

"Satellite alone" is the 30 s that start 5 s after the cut.

## The first estimate was too high

It was 0.6 × the path's rate × (1 − loss). One run each:

| Encoder | Loss | Usable rate, kbit/s | Decodable on the satellite alone |
| --- | --- | --- | --- |
| Fixed at 4 Mbit/s (`--fixed-kbit 4000`) | 30% | about 820 | 0% |
| With feedback | 30% | about 820 | 33% |
| With feedback | 2% | about 1,150 | 80% |

The factor 1 − loss is right where a resend can repair a block. On the satellite the round trip is 600 ms and the deadline
800 ms, so all parity must leave with the frame. At 30% loss, a block of two shards needs eight in all. The simulator's
status showed 2.3 parity bytes for each source byte at 350 kbit/s.

A sweep of fixed rates in the simulator (120 s, one seed, keyframes five times the size of other frames) gave these
decodable shares:

| 2 Mbit/s satellite, stream in kbit/s | 100 | 200 | 350 | 500 | 650 | 800 | 1,000 | 1,150 | 1,400 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2% loss | 0.81 | 0.80 | 0.80 | 0.99 | 1.00 | 1.00 | 0.94 | 0.99 | 0.93 |
| 10% loss | 0.31 | 0.70 | 0.92 | 0.99 | 0.97 | 0.99 | 0.81 | 0.86 | 0.51 |
| 30% loss | 0.32 | 0.61 | 0.51 | 0.65 | 0.81 | 0.23 | 0.14 | 0.11 | 0.19 |

| 6 Mbit/s satellite, stream in kbit/s | 600 | 1,000 | 1,500 | 2,000 | 2,500 | 3,000 | 3,500 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10% loss | 1.00 | 0.97 | 0.98 | 0.96 | 0.99 | 0.98 | 0.98 |
| 30% loss | 0.99 | 0.98 | 0.97 | 0.95 | 0.86 | 0.55 | 0.27 |

The guess that a lower rate is always safe was wrong: the lowest rates do badly too. So a smaller constant than 0.6 is no
answer, and it would waste a clean or wide link.

## The estimate now

On a path with no time for a resend, the estimate finds the largest block whose source and parity fit one frame interval,
assuming 30 frames a second and shards of 1,200 bytes. It offers 0.8 of that block's source share, and never more than
the first formula. It starts from the measured capacity there, because the pacing rate follows the stream's own rate.

Seeds 1 to 3, with the same example for both estimates:

| Loss | Estimate | Decodable on the satellite alone | Decodable kbit/s | First 5 s of the cut | 15 s after the mesh returns |
| --- | --- | --- | --- | --- | --- |
| 30% | First | 47.0, 37.8, 34.3% | 226-285 | 0-1% | 94-100% |
| 30% | Block | 87.9, 81.8, 80.3% | 230-266 | 0-20% | 80-89% |
| 10% | First | 83.6, 93.1, 81.9% | 831-905 | 19-25% | 94-100% |
| 10% | Block | 96.4, 95.9, 97.8% | 748-760 | 1-20% | 96% |
| 2% | First | 94.7, 94.3, 91.4% | 1,044-1,098 | 2-40% | 95-100% |
| 2% | Block | 99.0, 98.7, 95.6% | 911-1,057 | 20-40% | 96-100% |

The block estimate doubles the decodable share at 30% loss, and costs up to 17% of the delivered rate at lower loss. At
30% it is worse after the mesh returns; the cause was not found.

## The example

| Choice | Evidence |
| --- | --- |
| One slice and no access unit delimiter, so that a small frame is one packet | With the first estimate, this and the next change together took 30% loss from 33% to 34-47%, and 2% loss from 80% to 91-95%. They were not measured apart. |
| A report of 0 leaves the rate unchanged | The rate is 0 for a moment during the failover. Following it dropped the encoder to 100 kbit/s, and the climb back took up to 14 s. That gave 79.7, 93.1 and 98.2% at 30, 10 and 2% loss, in 231, 669 and 893 kbit/s (one run each). Its first 5 s were better, at 23-35%. |
| Fall at once, grow by 5% a report | On a fast link the usable rate rises with the stream, from about 2,200 to 8,500 kbit/s on the mesh. Other growth rates were not tried. |

## Open

- The picture freezes for 3 to 5 s after the cut. The rate is right after about 2 s. Admission then still compares the link
  with an offered rate that is averaged over 2 s, which is the likely cause of the rest.
- Streams of 350 kbit/s or less lose a fifth of their frames on the simulated satellite even at 2% loss, while the link is
  mostly idle. At 200 kbit/s, about 1% of the two-packet frames are lost whole. The cause is not in the estimate. *(Replaced:
  [block-sizing.md](block-sizing.md#small-blocks) found the cause, and 1.3% are lost.)*

## Keyframe requests

The engine has long asked for a keyframe after a lost frame, but neither the lab's encoder nor the example listened. Both now send RTCP reports, which tell the daemon
where to ask. A requested keyframe no longer shortens the interval that the allocator is told. Decodable frames, seeds 101 to 110:

| Scenario | Fixed groups | With requests |
| --- | --- | --- |
| `air-low-orbit` | 95.9%, worst 87.6% | 97.9%, worst 96.3% |
| `carriers-lte` | 93.6% | 94.8% |
| An adaptive encoder on swinging LTE | 81.2% | 83.6% |
| `mesh-node-queues` | 54.9% | 54.9% |
| `pair-lte-swing` | 51.7% | 49.3% |

A request helps where the loss was an accident. Where the link has become too slow for the stream, the extra keyframe fails as well, and displaces frames.

## The example encoder on real daemons

When the mesh is cut and a 2 Mbit/s satellite is left, the picture freezes for 3 to 5 s. Then 96-99% of frames are
decodable at 2 or 10% loss, and 80-88% at 30% loss, where a fixed 4 Mbit/s stream has none
(`tests/system/recipe_video_benchmark.py`, three seeds, real daemons on four shared x86-64 cores).

## A share that follows the misses

On a cellular uplink that dips for 100 ms at a time, the encoder was told about a quarter of the path's peak rate, and still lost most groups for a minute. A lower constant share only trades picture for rate.
The share now starts at 0.66 and falls to half of that as the stream's missed frames of the last few seconds reach 2.5%. Recorded links, ten traces and one seed, as shares of an ideal sender's result:

| Share | Decodable, mean | Decodable, worst | Useful rate |
| --- | --- | --- | --- |
| 0.6 (before) | 0.897 | 0.69 | 0.62 |
| 0.5 | 0.922 | 0.77 | 0.56 |
| 0.4 | 0.946 | 0.83 | 0.48 |
| 0.7, less by the share of shed frames, which includes outages | 0.903 | 0.73 | 0.66 |
| 0.7, less by the missed frames | 0.910 | 0.75 | 0.66 |

The last one lost 3 points on a constant link with 10% loss, and 1 on generated Starlink, so the constants were then chosen on generated links. On three fresh seeds of the recorded ones, the decodable share rose from 0.903 to 0.912 and its
worst from 0.69 to 0.72, the worst freeze beyond the ideal sender's fell from 3.9 to 3.0 s, and the useful rate stayed at 0.62. On generated LTE, 30 seeds, frames rose from 80.0 to 82.0%, and the useful rate fell by 6%.

**Wrong guess:** that admission's mean of 2 s refuses an encoder that has already slowed down, as "Open" above supposes. Using the last group's rate instead changed the decodable share by 0.1 points on both kinds of link, so it was not kept.
