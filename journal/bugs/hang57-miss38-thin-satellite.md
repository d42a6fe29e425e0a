# Positions collapsed on a thin satellite link

**Found by** independent testers (models). Telemetry of 31 kbit/s on a 64 kbit/s satellite link built seconds of queue, and a quarter
of it arrived (HANG57). Of positions just above a link's rate, none arrived in time (MISS38).

| Cause | Fix |
| --- | --- |
| A sender gave up a waiting position after half of its deadline, but a long path leaves only a quarter. Each left just in time and arrived too late. | The path's delay and queue count against that time. |
| The queue limit triples on a long path, and took most of that quarter. | On a thin path it does not, for positions. |
| Early attempts quadrupled the load for a round trip before the rate was known. | On a long path of unknown capacity, they keep to twice the rate that it has carried. |
| The sender's reference followed its own queue. Rate control then saw no queue, and sent more. | After a steady growth of the delay, rate control ignores a rise until the modeled queue has drained. |
| The reference also rose by the transmission time of the frames, and the estimate of the rate rose twentyfold. | A rise must exceed that time. |

| Simulated, 300 ms of delay | On time before | After |
| --- | --- | --- |
| 31 kbit/s on 64 kbit/s | 57% | 97% |
| 125 kbit/s of small positions on 128 kbit/s | 0% | 74% |
| 300-byte positions at 1.2 times a rate of 48 to 400 kbit/s | 0 to 4% | 39 to 68% |

**Wrong guess.** A limit from the recent rate instead of the highest one cost 9% of positions at 20% loss, because reports of losses come in bursts.
At every rate, the first and third fixes kept the frames of a 2 Mbit/s link equally large. The base delay then rose by their transmission time, and
`position-satellite` failed in 25 of 60 seeds. They now apply only where the link may be thin. Applied to group voice too, the third
made `restart-satellite` fail in 5 of 120 seeds, against 2 before and 3 now. In the one traced, relayed frames kept a new path marked as backlogged.

With real daemons, 68% of the telemetry of HANG57 arrives, against 27%, and 64% of the tracks of MISS38. The two MAVLink cases still fail.

**Cost.** On a new satellite path at 20% loss, 0.04% of positions were lost in the first seconds, against none.

**Open.** If a thin link's buffer holds only about 200 ms, it drops frames before the queue shows. The estimate counts lost frames as
carried, so it stays too high, and MAVLink events are lost with the state. `tests/cases/overload-positions-queue-in-thin-link.sh` shows that. The test of positions that fill about 90% of a link of 48 to 80 kbit/s
now passes and is enabled: at least 75% arrive, and none is late. That closes HANG57; the change that fixed it was not identified.

**Test.** `ThinSatelliteTest` and `QueueGrowthDetectorTest`.
