# Relayed commands and uploads collapsed a thin mesh (HANG84)

**Found by** a reviewer (a model). Five drones that got commands and uploaded through one relay on a mesh of 1.5 Mbit/s lost every command, and hundreds
were late. With four, half were missed. The uploads were blamed at first, but five drones collapsed without them too.

Every frame takes that mesh twice. A drone's commands and reports need about 200 kbit/s of it, so five fit, but only without repeats.

| Cause | Fix |
| --- | --- |
| Commands were also copied to the dead direct path: 25 kbit/s for each drone, and 200 kbit/s once a queue had extended the deadline. Reports and pings went there too. | A dead direct path gets only pings while a route on the same link is fast and alive beside under 1.2 Mbit/s, or that link is congested. |
| A hop's report left just before the route's report, in a frame of its own. | It is due 1 ms later, and shares that frame. |
| A queue shortens the window for repeats, so each repeat took a frame of its own, which doubled the load. | A thin route that has lost nothing sends a packet once, while its link is congested or commands wait behind uploads on it. Behind a queue, a standby route on the same link gets no copy either. |
| A route that a queue had failed was probed with all waiting commands every 7.5 ms. | On a congested link each command is sent once. |
| Frames that a hop dropped behind a long queue, or during a delay probe, counted as radio loss and added repeats. | They are not measured. |
| Each route is a link of its own, so the post never saw that uploads delayed its commands, and asked nobody to yield. | The evidence is collected on the route's first link, while commands are being discarded. A route yields at any jitter. |
| A standby route that was first measured under load took the queue for its delay, and its upload did not yield. | A yielding sender uses only the quickest route on each link. |
| A train on a route with commands is merged by the relay, so five of its six pings were useless. | A yielding route sends one. |

Commands on time in the simulator, as means of 3 seeds, or at least 12 for the two scenarios:

| Drones, mesh and relays | Before | After |
| --- | --- | --- |
| 4 on 1.5 Mbit/s, 10 ms of jitter | 47% | 99.8% |
| 5 on 1.5 Mbit/s (`relay-thin-uploads`, worst pair) | 3%, with late ones | 98.9% |
| 5 on 1.5 Mbit/s, 10 ms of jitter | 4%, with late ones | 96% |
| 8 on 3 Mbit/s | 35% | 99.99% |
| 3 on 1.5 Mbit/s, two relays in a row | 5%, with late ones | 99.9% |
| 6 on 4 Mbit/s, either of two relays (`relay-standby-uploads`, worst pair) | 31% | 100% |
| 4 on 6 Mbit/s at 30% loss | 95% | 99.9% |

**Failed attempts.**

- Smaller frames for a yielding sender, without its slower growth. Uploads grew, and twelve drones on 8 Mbit/s fell from 100% to 98%.
- Letting a yielding route measure its jitter with trains. Their pings collapsed four drones again.
- Ending repeats by the route's contention or mean queue. The route's model explains the queue by its own bytes, and the repeats returned as soon as it fell.
- Trusting the first frames of a new route. At 19% loss they often all arrive, and a command was missed after most restarts of a relay.
- Ending the copies on a dead direct path at any load. Seed 1 of `relay-one-hop` then missed two commands. One seed in 32 does that with and without the change, but beside a high load it gains nothing, so it was narrowed.

**Left.** Five or six drones on that mesh, or four with two relays, still miss 1 to 10%, and with two relays a few were late. The first second builds a queue of 0.4 s, because a new path assumes loss
and an upload starts with full frames. Eight drones need 1.65 Mbit/s for commands and reports alone. They get 9%, and about 160 of 11,200 are late, against 90 when almost none arrived.
The case `relayed-commands-exceed-shared-mesh` shows that.

**A regression, found by** a reviewer (a model) as `overload-relayed-commands-late-on-thin-mesh`. Four drones with commands in both directions and two relays exceed the mesh at 1% loss, and about 5% are on time at best.
Before the fix, the queue stood at 5 s, beyond every deadline, so none arrived and about 13 were late. After it, the queue stood at about 0.3 s, the receiver took it for the route's delay, and about 1,500 were late.
Both routes carried every command, because of the loss or because the queue had failed them. A congested thin route now sends a packet once below 10% loss, and only one route on a link carries it.
Over 12 seeds the median is 58 late commands, but three seeds still have 766 to 2,543, by up to 1.5 s. Ending repeats only behind a queue of over 100 ms had made it worse.

**The late commands (WRONG110) are fixed** by [hops that verify a route's delay](../hop-delays.md). Neither case had one on 16 seeds.

**Cost.** Uploads that yield are slower: 73 against 177 kbit/s for two drones with 10 ms of jitter, whose commands rose from 90% to 99.95%. On a lightly loaded link, a direct path that
returns beside a working route is found by its pings, within 0.3 s instead of 45 ms.

**Tests.** The scenarios `relay-thin-uploads` and `relay-standby-uploads`, which fail on each of 16 seeds without the fix, and the case `relayed-uploads-collapse-shared-mesh`.
