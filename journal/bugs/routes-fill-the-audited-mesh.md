# Routes fill the audited fleet's mesh

An independent tester (a model) reduced [the records of 64 daemons](../audit.md#five-records-on-reserved-cpus) to a simulated fleet with the same links and traffic, and removed one load at a time.
Each row is one seed of 18 s, at 90111ad.

| Load | Commands on time | Group voice | Scouts' commands | Drone to pilot | Small packets on the mesh, each second |
| --- | --- | --- | --- | --- | --- |
| All | 93.0% | 64% | 28% | 89% | 4,849 |
| Without the groups | 96.1% | | 57% | 88% | 4,675 |
| Without the pilots' video | 92.9% | 73% | 31% | 100% | 5,093 |
| Without the scouts' flows and their group memberships | 99.8% | 99.2% | | 95% | 2,333 |

So the eight scouts, on routes of two to five hops, double the small packets. At 0.19 ms for each attempt, about 4,500 a second take all of the airtime.
On real daemons without faults, the scouts offered 110 packets a second and transmitted 1,506. The drone's commands to its pilot also wait behind its own video.

**MISS99** is what the other traffic then loses. In the first record, the post's group voice to a vehicle stopped for 16 s, while its unicast voice to another arrived at 94 to 100%.

**HANG110.** When the post of this fleet keeps only its satellite, the longest gap between its commands to a vehicle is 1.8 to 2.2 s (3 seeds), on a link of 300 ms.
In one such fault on real daemons, 17 of 52 peers lost over half of their commands for 2.5 s. The cause was not traced. [A small fleet](post-keeps-only-satellite.md) does not show it.
