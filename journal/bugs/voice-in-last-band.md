# Voice left the host in the kernel's last band (MISS76)

**Found by** a reviewer (a model). IPv4 derives a packet's priority from the lowest three bits of a DSCP that is passed in a control message. For 51 that is the last band of `pfifo_fast` and `fq`.

**Fix.** Voice takes its DSCP from the socket's options, as commands do, and the priority 4, which selects the second band. The DSCP stays 51, so no radio's configuration changes.

Real daemons on a `tbf` with `pfifo_fast`, on a busy host. The first column has four TCP flows of another program on 10 Mbit/s with 10 packets in each band. The second has voice at 1.5 times a link of 1, 3 and 10 Mbit/s, one run each.

| Voice's band | Voice beside TCP, of 500 | Commands beside too much voice |
| --- | --- | --- |
| Last (before) | 71 | None lost; at most 32, 11 and 9 ms old |
| First, with commands | 500, median age 0.4 ms | 4 of 1,200 lost; at most 74, 75 and 69 ms old |
| **Second, with unmarked traffic** | 498 to 500 (three runs), median age 9.7 ms | None lost; at most 11, 6 and 4 ms old |

The first band was the first choice, until the second column was measured.

**Test.** `UdpSocketTest.SendsCommandsInTheFirstBandAndNoClassInTheLast`.
