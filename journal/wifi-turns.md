# Small frames on Wi-Fi

Figures are from the simulator. "Stalls" is the case `wifi-fleet-lte-stalls`: 58 nodes, of which two guests have only the mesh. Seeds 1 to 12 were used for tuning.

## Problem

A frame takes a turn of 0.19 ms, so the channel carries about 4,200 small ones a second. Waiting senders take turns, so on a full channel the post gets one frame in each round of up to 50.
Its queue then grows whatever it sends, and it answered the queue with more frames. Counting the frames by sender, kind and time showed these:

| Frames a second, before | Cause |
| --- | --- |
| 2,600 pings and 450 answers, for 2 s after the uploads start | Each upload measures the jitter with 20 trains of six pings, all at once. A post's restart probably starts [the same trains](route-airtime.md). |
| 740 commands, copies and voice packets, and 680 acknowledgements between the post and the others in `wifi-fleet` | An allocated mesh and an allocated cell had the same price, and the mesh was quicker. |
| 130 repeats for 150 commands of pilots | The repeat left after 16 ms, and the acknowledgement needs 30. |
| 290 pings and acknowledgements for 130 positions | Each end of a position stream pinged each path outside the link's budget. |
| 750 from the post on paths that its own queue had failed, in `wifi-fleet-beside-routes` | Copies, pings and answers. They kept that queue at 4 s. |

## Changes

A path has costly turns if its link has six or more nodes, and a round trip under 20 ms within its subnet. Each row adds to those above it. The changes within a row were not measured apart.

| Change (4 or 6 seeds) | Stalls: commands missed | Worst pair | Small packets a second |
| --- | --- | --- | --- |
| None | 16.8 | 92.7% | 2,600 |
| Copies and acknowledgements pay a price for a turn. A repeat waits until the acknowledgement is overdue. Position streams share the budget for keepalives, and only paths to a hub are measured at once. | 11.8 | 94.8% | 2,130 |
| The trains of all nodes share one rate. No copy against a failure while the node's own frames queue. | 7.5 | 96.7% | 2,090 |
| Voice shares frames, and its acknowledgements are deferred | 6.5 | 96.9% | 2,050 |
| Behind that queue, pings are 250 ms apart, answers take another link, and failed paths get no copies | 7.0 | 96.7% | 1,950 |
| An allocator's lease counts like a queue for copies and voice | 3.7 | 98.1% | 1,810 |
| A ping that a stall has held is answered on its own path only | 2.8 | 98.5% | 1,810 |
| Acknowledgements take another link only while the peer's frames arrive on it | 1.0 | 99.4% | 1,880 |
| Final: only sparse commands with a radio lose their copy, and only beside a peer without another link | 1.0 | 99.4% | 1,980 |

The fifth row is for a post whose queue is already long. In the case with routes it cut the longest waits from 4.9 to 1.7 s. The first row alone took `wifi-fleet` from 1,830 to 720 small packets a second, and its frames from 87 to 92%.

| Ten fresh seeds; "after" includes that day's changes to video | Before | After |
| --- | --- | --- |
| Stalls: commands missed; worst pair in the worst run | 16.5; 89.2% | 0.5; 99.2% |
| Stalls: longest gap in the worst run, ms | 642 | 245 |
| Stalls: worst pair's voice in the worst run | 90.3% | 99.5% |
| `wifi-uploads-starve-post`: commands missed; small packets a second | 5.1; 3,140 | 0.9; 1,970 |
| `wifi-uploads-beside-pilot`: commands missed | 0.4 | 0.2 |
| `command-all-peers-wifi`: commands missed; frames | 0.9; 95.5% | 0; 98.9% |
| `fleet-smoke`, where only the budget for pings applies: commands missed of 32,000 | 0.1 | 0.3 |

## Wrong guesses

- *A copy against a failure can go whenever the other paths meet the target.* A cut of a drone's radio then cost it four commands, where it had cost none. `wifi-link-cuts` keeps that.
  Between two cellular nodes the prediction was also wrong, because it leaves out the tail of a 70 ms delay.
- *Acknowledgements belong on LTE.* Their sender cannot see that LTE has stalled. The resends and pings that followed cost more turns than they had saved, just when video moved to the mesh.
- *A measured queue is the signal.* One keyframe makes it sooner than the post learns of it.

## Rejected

Each of the first two is in the history, as a commit with its revert.

| Trial | Result |
| --- | --- |
| "Try fewer copies and acknowledgements on routes" | The scouts of `wifi-fleet-beside-routes` got 29% of their commands instead of 33% (4 seeds of 18 s), and the longest gap of `relay-moving-crews` grew from 465 to 563 ms. Searches and group voice fill that channel, with about 1,000 frames a second each. |
| "Try fewer overdue pings between peers that exchange only positions" | 11.8 pings and acknowledgements for each position instead of 13.9, and no gain in any class (1 seed). Most pairs are too sparse to count as streams, so the rule missed them. |
| Pings with costly turns at least 50 ms apart | 5% fewer small packets, and no fewer misses (12 seeds) |
| Forwarded queries for routes share 200 turns a second for the whole medium | In `wifi-fleet-beside-routes` they fell from about 1,000 to 400 frames a second, but the channel stayed full, and the scouts got 25% of their commands instead of 28% (4 and 6 seeds). |

## Left

In `fleet-smoke` the post still sends 12.9 frames for each command: about six on the radio, six on LTE and 0.5 on the mesh. At 30% loss, six frames of a 10 Hz flow would miss 0.07% of its commands with every link alive, which is seven times the pooled target.
A position between vehicles costs 13.9 pings and acknowledgements instead of 15.5. Most follow lost pings on LTE and the satellite, where such a pair loses half of its frames.

The guests still miss a command when half of the fleet's LTE stalls or returns. A sudden failure of a radio costs sparse commands their detection time, while LTE is absent and the mesh is full.
