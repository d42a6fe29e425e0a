# Commands in the kernel's queues

## Problem

The engine gives commands strict priority, but they also pass three queues that it does not own. Two daemons on a veth
pair, with commands at 50 Hz, lost or delayed them in each:

| Load | Queue | Before | After |
| --- | --- | --- | --- |
| Three programs flood the tunnel with 65 kB datagrams for 8 s, over a 20 Mbit/s `tbf` | The TUN device's | 77 and 100 of 400 lost, with no counter | 0 in three runs; worst age 13 to 19 ms |
| 20,000 packets a second start at once, over the same link | The queueing discipline | 7 of 300 lost in each of three runs; worst age 68 ms | 0 in three runs; 10 ms |
| Three programs flood the receiver's port with 64-byte datagrams | The socket's | Median age 22 ms, worst 26 to 68 ms | 0.8 ms, worst 1.9 ms |

All figures are from four cores of a KVM guest (AMD EPYC, Linux 7.3) that other jobs also used.

## From programs

A TUN device has one first-in, first-out queue. The options below the chosen one were judged from the kernel's
interfaces, and not built.

| Option | Judgment |
| --- | --- |
| **A packet socket with a classic BPF filter** | It sees a packet before the device's queue, and needs no new privilege or module. |
| A device with several queues, steered by eBPF | Needs `CAP_BPF`, which a container with only `CAP_NET_ADMIN` lacks. Without eBPF, the queue follows a hash. |
| `tc` redirects commands to a second device | Three kernel modules, and a second interface in every firewall. |
| A longer queue | Turns loss into delay. |

The device still queues a copy, which the daemon must discard, and a disagreement would repeat a command. So the daemon
interprets the same program that the kernel runs. While a filter is being replaced, it recognizes copies by a hash.

The filter selects whole flows by their ports. One that looked for MAVLink's first byte would split a stream that is not
aligned to datagrams over two queues, and reorder it. A flow on another port joins the filter at its first heartbeat.

The new queue alone cut the loss in the first row to 7 and 8 of 400, together with the first limiter below.

## To the interface

Socket priority helps with `pfifo_fast`, `fq` and the default `fq_codel`, and the DSCP with Wi-Fi. Neither helps with `tbf`
or a driver's own ring. `SendLimiter` therefore reads the socket's `SIOCOUTQ` and keeps the excess in the daemon, as TCP
small queues do. Its limit is 8 kB plus what the interface drained in the last 5 ms. Without it, and with everything else,
the first row loses 14, 17 and 17 commands.

- **Wrong guess: a small `SO_SNDBUF` would do.** A datagram that waits for ARP is charged to its socket for 3 s, so one
  absent neighbor would block the link. For the same reason small datagrams, which include every probe, use the other
  socket, and the limiter stands down if the queue does not shrink for 100 ms.
- **The first version let 400 kB through at once.** Under load the sends run on a write thread, so the reading missed
  those that were waiting there, and one batch of 64 kB is 26 ms of this link. It now counts the first and splits the second.

EF is the usual mark for voice, but Linux before 6.8 maps the top three bits, which makes EF video. Only 48 to 63 are
voice in both mappings. AF41 was rejected for video because IPv4 derives the socket priority from it, and gives the lowest
band. The mappings were not measured on a radio.

## Overtaking

A command now passes earlier frames of its path, here and on any radio that obeys the DSCP, and the engine assumed one
queue. Nothing was dropped, yet 10 MB over a 100 Mbit/s `tbf` took 10 s instead of 1.5, and 14 s beside commands: each
command that passed 100 ms of bulk had all of it declared lost, and no later report covered those frames. Frames with
only acknowledgements or probes were marked as commands, so it happened without any. Four changes answer it:

- The driver tells the engine that a link is busy, so video and bulk wait before they get a packet number.
- A frame is lost once a later frame of its own or a lower class has arrived. A higher class counts only after a window of
  twice the recent overtaking, which stays zero on a path that ignores classes, so that losses there are found as soon as before.
- A report reaches back to any frame that arrived late. Both reordering windows halve after 5 s without reordering.
- A frame without data takes the lowest class of the path's recent data, and at best video.

With all four, the transfer takes 1.0 to 1.1 s, with or without commands. The simulator has no busy links, so
`wifi-fleet`, whose mesh obeys the DSCP, shows the others. Means of six seeds; no command was missed in any:

| Loss detection | Frames without data are marked as | Video decodable | Bulk, kbit/s |
| --- | --- | --- | --- |
| One queue | commands | 0.24 | 2,300 |
| By class | commands | 0.44 | 9,500 |
| By class | video | 0.59 | 7,400 |
| **By class** | **the lowest class of the path's data** | 0.66 | 6,300 |

Giving an acknowledgement the class of what it acknowledges was the plan, and the second row is its limit. The delay of a
path is sampled from its newest acknowledged frame, so a frame that overtakes hides the queue from the rate controller.
The price of the last row is that the longest gap in 50 Hz commands rose from 57 to 68 ms.

## From the interface

A second socket shares the port, and a `SO_REUSEPORT` program steers the commands' DSCP to it. Steering all the time would
cost a second `recvmmsg` and reorder the datagrams of each pass, so it starts when a batch leaves datagrams older than
2 ms, and ends a second after the last such batch. A carrier that erases the DSCP also removes this protection.

## CPU time

A flood keeps the real-time thread busy, and Linux then stops it for 50 ms of each second in favor of other tasks. With a
busy loop on the daemon's core and the flood of the first row, the worst ages in three runs were 47, 48 and 60 ms. With a
pause of 0.3 to 0.6 ms after every 15 times as much work, they were 15, 15 and 16 ms. On a core without another runnable
task the pause gains nothing, and a saturated thread loses 6% of its time.
