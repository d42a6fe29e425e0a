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

**Left.** Groups need [forwarding without pairwise copies](../tree.md). A slow path still extends the deadline while the search for a fast route goes on.

**Test.** The case `overload-groups-on-multihop-mesh` is expected to fail.
