# Where the time goes in the main job

The main job is `fleet-smoke` at its full size: 53 real daemons, 200 pairs and 30% loss on every link. It runs for a fixed 34 s, so its
"time" is the age of each packet, and the CPU time that the nodes need to keep up.

    sudo python3 bench/time_breakdown.py -- build/release/bin/kestrel-lab run scenarios/fleet-smoke.toml

The figures below used an independent link emulator and checker in place of `kestrel-lab`, on an otherwise idle guest with 32 AMD EPYC
cores. The code was that of "Warn of fleets that cannot work". It alternated with ba2e32f on seeds 7101 to 7103. All six runs met every bound,
and none was disturbed by the host. Cells are the range of three runs.

## Against the limit

| Request | Limit | Typical | Slowest 1% | Typical / limit | ba2e32f, slowest 1% |
| --- | --- | --- | --- | --- | --- |
| Command, ms | 12.9; slowest 1%: 20 | 18.6-18.7 | 38.8-40.0 | 1.4 | 39.7-40.0 |
| Voice, ms | 20 | 41.7-41.8 | 89-93 | 2.1 | 89-90 |
| Position, ms | 20 | 29-31 | 333-343 | 1.5 | 332-341 |
| Video packet, ms | 23; in a keyframe: 37 | 54.5-54.9 | 154-159 | 2.4 | 156-161 |

| Total | Limit | Measured | ba2e32f |
| --- | --- | --- | --- |
| Decodable frames, % | 100 | 94.7-96.1 | 96.0-96.7 |
| Bulk, Mbit/s | 80, the offered load | 70-73 | 71-73 |
| The post, cores | 0.32 | 0.67-0.74 | 0.69-0.78 |
| A vehicle, cores | 0.015 | 0.032-0.036 | 0.033-0.038 |

How the limits were counted:

- A command's 23 bytes take 2.9 ms on the radio, whose delay is 10 ms. At 30% loss, 99% needs four copies. Three fit on the radio before the
  mesh's first arrives at 20 ms.
- Voice and positions cannot use the radio, so their limit is the mesh's delay.
- A video frame has 14.7 kB and a keyframe 73.5 kB. With the parity for 30% loss, they take 3.4 and 17 ms on an idle mesh. Twelve streams do not fit on the
  mesh together, so this limit cannot be reached by all of them.
- The CPU limit is the measured kernel time, which remains at today's packet counts if the daemon's own code costs nothing.

## Phases

| Phase | Half of the nodes | 90% | The last | Which was last |
| --- | --- | --- | --- | --- |
| Start to a ready API, s | 0.13-0.20 | 0.16-0.20 | 0.20-0.33 | Another node in each run |
| Start to first contact, s | 0.20-0.35 | 0.37-0.39 | 0.37-0.39 | Another node in each run |
| Traffic, cores | 0.034-0.037 | 0.043-0.047 | 0.67-0.74 | The post, in every run |

The script polls the 53 daemons in turn, so the start-up times are upper bounds with a resolution of about 0.15 s. The start has no tail worth work.

## What the threads do

Percent of 24 s of traffic. The kernel's counters give the first three columns, and samples of each thread's state give the disk.

| Thread | Computing | Kernel: sending, receiving and writing | Waiting for a CPU | Disk | Idle | Wake-ups a second |
| --- | --- | --- | --- | --- | --- | --- |
| Vehicle, data plane | 1.6-1.9 | 1.2-1.3 | 0.1 | 0-0.1 | 97 | 420 |
| Vehicle, store | 0.2 | 0.2 | 0.4 | 0.2 | 99 | 51 |
| Drone, data plane | 2.4-3.0 | 1.5 | 0.1 | 0-0.1 | 95-96 | 500 |
| Post, data plane | 30-35 | 21-23 | 0.1 | 0 | 42-48 | 930 |
| Post, store | 4.2-5.2 | 5.3-5.6 | 4.8-5.2 | 4.1-4.7 | 80-81 | 1,340 |
| Post, API | 1.5-1.8 | 4.0-4.2 | 10-13 | 0 | 82-85 | 1,880 |

An idle data plane waits for a packet or a timer, and an idle store or API thread for a request.

## What follows

- **The nodes mostly wait, so a packet's age is decided by the links and by coordination.** No data plane waits for a CPU. Voice and video are
  furthest from their limits. Their typical ages are at or above LTE's 35 to 45 ms, and LTE carries three quarters of all bytes, so faster code cannot
  gain there. The choice of path and the queues that senders build can.
- **The slowest positions are at the satellite's 300 ms,** which their deadline of 500 ms permits.
- **The post is last because it has more work.** It is one end of 52 of the 200 pairs, and of all commands, video and bulk. It is at 2.2 times its limit, and half of its time
  is the engine's own code. Its target of 0.4 cores therefore needs fewer frames as well as cheaper passes.
- The post's API thread waits for a CPU about twice as long as it runs, on a machine that is 87% idle. The cause is not known. A guess is that it is woken on the
  core of the real-time data plane.

No speed work has followed from this table yet, because late packets and starved uploads come first.

A first attempt measured beside compilers on the same machine. The link emulator ran up to 17 ms late, and the worst pair missed 0.19% of its commands, so that run was discarded.
