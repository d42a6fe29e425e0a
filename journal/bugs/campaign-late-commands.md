# Commands are late on a mesh of several hops that groups fill (WRONG125)

Open.

**Found by.** The first runs of the family `campaign`; [campaign-lab.md](../campaign-lab.md) has their figures.

**How it shows.** 42 moving nodes share two talkers and their positions on a mesh of about five hops, and eight of them send commands to a post. Means of three simulated seeds:

| Routes | Commands on time | Late commands | Voice on time | Packets a second |
| --- | --- | --- | --- | --- |
| Up to three hops | 42% | 209 | 40% | 5,200 |
| [Up to eight hops](../long-routes.md) | 32% | 1,080 | 26% | 6,500 |

**Cause.** Members beyond a sender's broadcast get unicast copies over relayed routes, which fill the mesh. Probably a route that is first measured behind that queue takes it for
its delay, and its deadline grows; that was not traced. Longer routes make it worse: commands that had no route now cross the queue several times, and the group copies use their routes too.

**Tried.** A congested link passes no query beyond a second relay. That raised the commands from 20% to 32%. Also ending long searches at an origin on a congested link gave 35%, and as many late commands.

With the airtime budget, cheaper routes and [hops that report their queues](../moving-routes.md#a-hops-queue), six seeds gave 82% of the commands on time, and 126 late. A trace confirmed the cause: most were
late by under 40 ms, on routes whose jitter had been measured behind the queue. Unicast video and uploads that fill such a mesh do the same.

**Fixed so far.** [The hops verify a route's delay](../hop-delays.md), so their queues extend no deadline, and [video takes one route](../route-airtime.md).

[Uploads yield to the hops' queues](../route-airtime.md#uploads-yield-to-the-hops-queues). Two further causes of late commands were traced:

| Cause | Fix | Test |
| --- | --- | --- |
| A vehicle lost all direct links. The route found 0.2 s later got the grace period of a returning path, so the waiting packets had the satellite's deadline and arrived up to 475 ms old. Found by an independent tester (a model). | A route that is first heard within 3 s of the failure of the quick direct paths has no grace period. The oldest command is now 72 ms old, and the blackout about 40 ms longer. | `relay-all-links-fail` |
| A detour over two cellular links took 68 ms with its jitter. It counted as fast by its round trip, which ended the search, and it delivered commands of 81 to 85 ms. | The search goes on while the hops' sum exceeds three quarters of the deadline. A barely slow route keeps the deadline from two relays on, not three. | `KeepsSearchingWhileItsRoutesAreBarelySlow` |

Denying every route its grace period was wrong. When the mesh returned, it discarded the 13 commands that were on their way over the satellite (`relay-detour`).

**Left.** A slow path still extends the deadline while the search for a fast route goes on. That is no limit, because a flood could find the route in time. Video, groups and the routes' own frames can still fill a mesh.

**Test.** The case `overload-groups-on-multihop-mesh` is expected to fail.
