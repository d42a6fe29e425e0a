# Airtime on one Wi-Fi channel

## Problem

Kestrel filled a shared radio with its own acknowledgements, pings, copies, searches and needless parity. On the brief's fleet with eight scouts, the urgent classes need 1,570 frames a
second, and 0.3.0 wanted 4,850. The post's queue stood at half a second, and that caused nearly all of the audit's late packets and blackouts. With a turn of 0.01 ms, as a diagnostic, the same code
delivered every command.

All figures are simulated. The workloads:

| Name | Scenario |
| --- | --- |
| Fleet | `tests/cases/wifi-fleet-misses-beside-routes.toml` |
| Audit | The audit's 64 nodes with its links, load and swing of LTE, for 20 s and without other faults |
| Hops | `tests/cases/overload-groups-on-multihop-mesh.toml` |
| Camps | Two camps of 45 nodes in all, joined by a line of moving crews, with commands, voice, video and logs across it |
| Division | `tests/cases/campaign-division-is-full.toml` |
| Campaign | `scenarios/campaign.toml --set certificates=true`, seed 1 |

"Far" means relayed commands. The commit "Prototype the airtime changes behind switches, with a table of airtime" (be8b6e22) has the instrumentation, and ec0da12e has a switch for most changes. With
them, `KESTREL_AIRTIME=1` prints the tables, `KESTREL_X_ALL=0` is "before", and `KESTREL_X_NAME` sets one switch. "Remove the instrumentation of airtime" removes the tags, which ran through the whole send path and
so did not fit the lab's report. "Before" includes this release's changes to discovery, stores and authorization.

## Where the time goes

The limit was counted by hand. A frame costs 0.19 ms plus its bytes, divided by 0.85 for unicast retries, and each packet crosses each hop once. For Fleet that is 40% of the channel: far commands 6.9, other commands 4.3,
group voice 14, positions 9.3, acknowledgements 3.3 and beacons 1.7. A second route makes it 47%. Audit needs about the same, and 55% while half of its LTE stalls. Hops needs about 36%. A division's voice needs about 17%
(five forwarders, two talkers and four copies at 28% loss); its other classes were not counted.

Percent of channel time, direct + relayed, with retries. A mixed frame counts as its most urgent data. Audit is the mean of seeds 201 to 205. Campaign is the mean of its ten meshes, whose radios reuse the channel,
so that one is full at about 130%.

| Frames | Fleet's limit | Audit, before | Audit, after | Campaign, before | Campaign, first prototype | Campaign, after |
| --- | --- | --- | --- | --- | --- | --- |
| Command originals | 11.2 | 4.3 + 2.4 | 5.9 + 5.5 | 0.4 + 4.7 | 0.4 + 5.4 | 0.4 + 5.7 |
| Command copies | 0, or 7 | 0.9 + 3.8 | 3.1 + 5.5 | 0.1 + 4.7 | 0.2 + 5.7 | 0.1 + 5.2 |
| Acknowledgements | 3.3 | 9.0 + 4.6 | 6.6 + 3.7 | 19.1 + 6.3 | 12.0 + 4.1 | 9.8 + 6.5 |
| Pings and answers | 0 | 14.1 + 4.2 | 6.1 + 2.0 | 11.9 + 7.9 | 11.1 + 8.6 | 7.5 + 3.1 |
| Handshakes | 0 | 1.5 + 0.1 | 0.1 | 4.3 + 0.2 | 3.1 + 0.2 | 2.6 + 0.2 |
| Beacons | 1.7 | 1.4 | 0.5 | 3.1 | 3.4 | 3.2 |
| Searches | 0 | 1.4 | 1.7 | 5.2 | 4.6 | 3.3 |
| Group voice | 3.6 | 3.3 | 3.6 | 2.1 | 2.3 | 2.2 |
| Group forwarding | 10.4 | 16.5 | 19.0 | 38.0 | 36.5 | 37.9 |
| Unicast voice |  | 2.0 + 0.1 | 3.3 | 0.5 + 0.1 | 0.5 + 0.1 | 0.3 + 0.1 |
| Positions and service messages | 9.3 | 3.8 + 2.8 | 2.7 + 3.8 | 25.9 + 1.9 | 24.9 + 3.2 | 20.9 + 5.0 |
| Video |  | 7.7 + 0.1 | 4.4 | 1.4 + 1.1 | 0.4 + 1.4 | 1.2 + 1.6 |
| Parity |  | 9.4 | 0.7 | 0.1 + 1.0 | 0.8 | 0.1 + 0.9 |
| Bulk |  | 2.8 + 3.7 | 3.6 + 8.9 | 4.2 | 5.0 | 5.2 |
| Total | 40 and the rest for video and bulk | 99.8 | 90.7 | 144.4 | 134.2 | 123.2 |

| Milliseconds: the median, and the slowest 1% | Audit, before | Audit, after | Campaign, before | Campaign, first prototype | Campaign, after |
| --- | --- | --- | --- | --- | --- |
| Age of a delivered command | 16, 59 | 16, 43 | 32, 70 | 32, 66 | 32, 62 |
| A route's idle delay, which is the limit | 32, 70 | 27, 49 | 40, 87 | 38, 71 | 38, 68 |
| A route's delay beyond that | 40, 1,889 | 4, 1,243 | 11, 126 | 6, 86 | 4, 70 |
| Wait of a direct command in the post's radio | 121, 796 | 10, 101 | | | |
| Wait of a relayed command in any other radio | 6, 104 | 1, 10 | 6, 57 | 3, 37 | 2, 31 |

| Campaign | 0.3.0 | Before | First prototype | After | Target |
| --- | --- | --- | --- | --- | --- |
| Commands, and the worst pair | 87.6%, 41% | 81.0%, 20% | 88.6%, 16% | 93.7%, 64% | 99.9% |
| Longest blackout of commands | 7.9 s | 31 s | 22 s | 2.3 s | 0.5 s |
| Voice, and the worst listener | 84%, 57% | 76%, 50% | 80%, 59% | 85%, 68% | 99%, 97% |
| Decodable frames | | 66% | 63% | 66% | 85% |
| Uploads, Mbit/s | 4.1 | 3.6 | 3.7 | 4.2 | 7.2 |
| Late packets | 6 | 306 | 29 | 1 | 0 |
| Messages that had not arrived when the drain ended | 0 | 23 | 49 | 0 | 0 |

Each column is one run, and the lab now counts more pairs than it did for 0.3.0. "After" is the commit "Price the turns of a route like those of a direct path", so it lacks the later changes. A run takes 27 minutes.

Nodes neither compute nor wait for a disk here: the time of a command beyond its idle delay is its wait for a turn. Before, the slowest commands of Audit waited in the post's radio. They still do, while half of the LTE stalls
and the post's direct commands and voice move to the mesh. In Campaign they wait a few milliseconds on each of several hops, and have about 20 ms for all of them, because the receiver must allow for the clocks' uncertainty.

## Results

Means of seeds 201 to 205, which no tuning used. Percent on time, before → after. "After" lacks the last change in the table below, and but for Hops and Camps the last two.

| | Commands | Worst pair | Far | Voice | Video | Late packets | Airtime outside video and bulk |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Fleet | 94.1 → 99.96 | 2 → 96.5 | 37 → 99.4 | 63 → 99.1 | 97 → 95.1 | 66 → 0 | 78 (saturated) → 60 |
| Audit | 95.0 → 99.6 | 7 → 87 | 38 → 95.0 | 69 → 98.5 | 66 → 56 | 56 → 0 | 76 (saturated) → 73 |
| Hops | 89.7 → 99.8 | 78 → 99.4 | | 99.7 → 99.9 | | 0 → 0 | 125 → 85 |
| Camps | 65 → 96.7 | 9 → 91 | 23 → 93 | 69 → 99.8 | 28 → 56 | 148 → 0 | 109 → 87 |
| Division | 84 → 90 | 54 → 74 | | 90.5 → 97.9 | 70 → 67 | 0 → 0 | 130 → 120 |

Seeds differ widely: Fleet's far commands were 97.9% on seeds 11 to 17 of a nearly equal build. With the last change, Division had 42 late packets on two of ten seeds, and stalled messages on two. Voice and late packets also gain from this release's other changes.

The final code, merged with the rules against late packets, on the same seeds:

| | Commands | Worst pair | Far | Voice | Video | Late packets |
| --- | --- | --- | --- | --- | --- | --- |
| Fleet | 99.85 | 92.8 | 98.0 | 98.6 | 94.2 | 0 |
| Hops | 99.84 | 99.4 | | 99.9 | | 0 |
| Camps | 96.7 | 90 | 93 | 99.9 | 55 | 0 |

Fleet's far commands were 99.25% just before that merge and the last change, and 95% on seeds 1 to 3 after them. Whether that is noise was not separated.

**Costs.** `wifi-fleet-lte-stalls` decodes 85% of its frames in place of 94% (seeds 1 to 3), and gains no command. So video still yields where no command needs it, which was not traced. In Audit, frames fall from 66 to 56%.
`RandomFleetTest` fails on seeds 204 and 321 of 400, and passed 600 before. In one, a backlog finds no route through a post. In the other, a route of eight hops never answers. The recorded links give the same results as in 0.3.0.

## The changes

Single cuts gain little, because video and bulk refill each saving. The first seven are those of the first prototype. Their cells are percent on time with the change alone / with all except it (seeds 101 to 105).

| Change | Fleet, far | Hops |
| --- | --- | --- |
| None / all seven | 37.8 / 99.8 | 87.0 / 98.2 |
| Bulk, then video, yield to the queue in any neighbor's broadcasts, and keep no unused rate (`MediumLoadLimit`). | 76.1 / 92.1 | |
| Wi-Fi has a fixed price, which the parity planner uses too, and it waits 60 ms longer for reports. | 68.9 / 92.7 | |
| Beacons replace most pings and handshakes to idle or unheard peers. | 52.6 / 96.0 | 94.4 / 96.0 |
| Queries go first to neighbors that hear someone new. | 42.6 / 97.3 | 86.2 / 99.2 |
| One transmission on each of two routes | 41.9 / 99.5 | 89.3 / 96.6 |
| Acknowledgements of urgent frames and of hops wait for another frame. | 37.3 / 99.5 | 93.6 / 97.1 |
| One voice broadcast in 20 ms | 36.7 / 99.0 | 85.2 / 97.0 |

Each later change, against the build just before it or with its switch off, on 3 to 12 seeds:

| Change | Gain |
| --- | --- |
| One ping in 250 ms for each hop, and no trains on routes | Division 86 → 94%, Audit's far 94 → 98%, Camps 92 → 96%. Fleet's airtime outside video and bulk 65 → 60%. |
| All paths of a link share 20 pings a second (`PingBudget`). | Not measured apart from the row above. It bounds a hub. |
| The price and the limit of video apply only on a mesh of several hops, beside relayed commands, or after a long queue. | `restart-slow-uplink`: a gap of 2.3 s again, in place of 4.0 s. `wifi-point-to-point` is as in 0.3.0. |
| A search for a post follows the trees, and connects to the next node if it must. | Division G with certificates: 190 → 110 forwarded queries a second, commands 93 → 95%, voice 84 → 90%. |
| No directory search for a post that is a tree's root | The same: 1,550 → 440 directory messages a second, commands 92 → 95%, voice 86 → 90%. |
| A route's acknowledgement waits for its next command, and at most 110 ms. | A failover to a satellite at 50 Hz costs 461 ms, against 727 ms with a fixed 200 ms, and 450 ms in 0.3.0. |
| A route's turns are priced like a direct path's. | Commands return to a direct path at once, and not after 3 s. |
| A peer that has left the range gets no commands while a route answers, and few pings. | Camps 94.0 → 97.2%, and its video 19 → 49% (10 seeds). |
| Each round of a search for stored data alone is broad. | See [the stalled uploads](bugs/uploads-find-no-post.md). |

## What failed, and wrong guesses

- **A fixed price everywhere** moved all uploads to LTE, whose load then kept a restarted peer's delay from being confirmed. With a price only on an allocated medium, `wifi-fleet` lost 3 points of video.
- **A price only once relayed commands flow** came too late. The first seconds' video filled the mesh, and far commands fell from 99.5 to 97.9%. The beacons show several hops before any traffic starts.
- **A neighbor's delay was taken for a queue,** so [one talker with jitter stopped all uploads](bugs/network-one-jittery-talker-stops-uploads.md). Calling the medium calm after 1.5 s then cost Camps 4 points of commands, because a relay waits for nodes
  that no other neighbor hears. It now takes 5 s.
- **Messages that would expire passed the limits at once.** Every upload looks urgent while its path starts, and `relay-mesh-uploads` fell from 99.88 to 99.69% of commands. They now pass after 10 s.
- **Hops were assumed to retry,** so [a lone route with 2% of loss missed 2%](bugs/airtime-lossy-route-loses-commands.md). Keeping the whole plan unless two routes are reliable cost Camps 8 points.
- **Leaving out the neighbors that hear no further beacons** hid routes through nodes without groups. A forwarder now asks them last.
- **One ping in 1.2 s for each hop of any sparse route** kept new routes from coming alive: 3% of the random fleets of `RandomFleetTest` failed.
- From the first prototype, with no gain: pacing searches, holding positions for 40 ms, sparse acknowledgements of direct commands, suppressing duplicates at forwarders, `dscp_priority` and not measuring idle paths. One route in place of two cost Hops a
  point, and voice slots of 40 ms cost 4 points of voice.
- **The price of turns exceeded that of a metered link,** so [video left an idle mesh for it](bugs/airtime-video-leaves-idle-mesh-for-metered-link.md).
- Exempting the pings of a failover from the budget gained 10 ms, which is noise.

## What stands in the way

| Target | Now | Distance from the limit | Obstacle, and its measurement |
| --- | --- | --- | --- |
| Fleet: 55% of airtime outside video and bulk | 60% | 1.5 times | Forwarded voice takes 15% (two trees), copies 9%, and pings, their answers and trains 9%. |
| Fleet: 99.9% of far commands | 98.0% | | Most misses are in the first 4 s, after all streams have started at once. They arrive about 4 ms after their window. |
| Hops: 99.9% | 99.8% | 2.4 times | Forwarded voice takes 32%, and the second route 14%. A command has about 17 ms of slack for four hops. |
| Camps: 99.9% | 96.7% | Not counted | Relayed commands and their copies take 25%, and all start at the post, whose radio has one node's share of the turns. |
| Audit | 95% of far commands | 1.3 to 1.8 times | While LTE stalls, the post's own commands, voice and acknowledgements exceed its share. Its slowest 1% wait 100 ms, in place of 800 ms. Pings are bounded, and the lower classes yield, but nothing thins the post's urgent frames. |
| Campaign | 93.7% of commands | Voice 2.3 times | Forwarded voice takes 38%, with about 16 forwarders in a large division. Positions and service messages take 26%, and acknowledgements 16%. In 30 s with a join and a revocation, division G sent about 600 hellos and policies a second. |

Hop state still comes from sessions: idle neighbors cost 80 to 90 pings a second on a moving mesh, or 5% of it. Taking it from the beacons needs hops without a session, which was not built. Nor were fewer forwarders or shorter entries for voice.
