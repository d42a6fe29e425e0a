# The daemon's data path

The aim was to move packets near the cost of the kernel's own copies, and to keep everything that can block off the
thread that carries commands. All figures are from a KVM guest (AMD EPYC, Linux 7.3) with unrelated load on other
cores.

## Offloads

Two namespaces joined by a veth pair, one core for each daemon and one for iperf3, one TCP flow for 3 s, two runs each.
The engine was replaced by one that forwards each packet unchanged and unencrypted, so this is the cost of the I/O
alone. CPU is that of both daemons.

| | Gbit/s | CPU s per Gbit |
| --- | --- | --- |
| **Everything on** | 6.8, 7.1 | 0.20, 0.19 |
| Without segmentation offload on the TUN device | 2.9, 3.0 | 0.44, 0.41 |
| Without coalescing of delivered TCP segments | 1.8, 1.9 | 0.77, 0.73 |
| Without `UDP_SEGMENT` | 1.1, 1.2 | 1.59, 1.56 |
| Without all three | 0.8, 0.8 | 2.16, 2.07 |

An earlier pair of runs with everything on gave 8.5 Gbit/s at 0.18. With the first version of the real engine, on two
links, three runs gave 1.7 to 2.3 Gbit/s at 0.63 to 0.83; a send then averaged 46 kB and a TUN write 43 kB, so the
engine's frames do batch.

- A super-packet is split in place: each header is written over the end of the previous segment.
- The kernel trusts the checksum of a coalesced packet, so the coalescer verifies each segment's. Otherwise a segment
  that was corrupted on a vehicle's LAN would be delivered as valid.
- Delivered UDP packets are not coalesced. Real-time packets have individual deadlines, each checked immediately before
  its own write. The gain for other UDP traffic has not been measured. *(Replaced: all but small real-time packets are
  coalesced; see [speed.md](speed.md).)*

## Wake-ups

A packet from the host costs four system calls (`epoll_wait`, the clock sample, `read`, `sendmsg`), and a datagram from
a link four (`epoll_wait`, `recvmmsg`, the sample, `writev`). `timerfd_settime` is added when the next timeout changes.
The timer and the task queue's eventfd are edge-triggered and are never read.

`epoll_pwait2` would make the timer unnecessary, and was expected to be cheaper. It is not: a timed wake-up took 39 to
41 µs of CPU with a timerfd and 41 to 47 µs with `epoll_pwait2` (three runs of 2,000, on a core that halts when idle).
Sleeping and waking dominate, so only fewer wake-ups can help much. The timerfd stays, because it counts through
suspend and exists before Linux 5.11.

A trace showed the timer being re-armed after every TUN read, because the ingress clock's idle timeout moved each time.
It now moves once a second.

Two idle daemons with the real engine and two links each used 0.19% of a core each, and one had 14.5 MiB resident.

## Stalls

After a pause, the engine must see the waiting acknowledgements before its timers run. "Drain every socket first" lets
a flood stop the timers, and a plain bounded batch runs them too early. So each input gets a bounded batch in each pass,
and `TimeoutDeferral` postpones the timers: by up to two passes if the thread ran more than 2 ms late, and by up to
20 ms while a socket still holds datagrams older than 10 ms. A backlog that outlasts this is a flood, and postpones
nothing until it has cleared.
*(Replaced: one pass, and none for a backlog. See [shards](shards.md#overload).)*

## What runs on the control thread

Netlink calls wait for the kernel's routing lock, and a USB driver can block in `open` and `close`. The control thread
therefore opens and closes every socket and port and hands it over, and it parses reloads. DNS has a thread of its own.
Interface notifications are not parsed: any of them, or `ENOBUFS`, causes the state of each link to be read again, so
there is no separate recovery path.

With pings at 500 Hz through the tunnel (0.7 ms on average), the worst round trip was 6.0 ms during a reload that added
1,000 peers, 4.0 ms during an unchanged reload of them, and 3.8 ms during five status requests of 24 to 31 ms each. None
was lost. There was no control run, so some of that is the machine's noise.

From `exec` to a listening control socket took 34 to 55 ms in seven starts, of which the TUN device takes about 12.

## Routing

A link's `gateway` becomes a default route in a table of its own, selected by an `oif` rule. The rule comes after the
main table, because ahead of it the gateway would also capture the interface's own subnet.

That rule alone was not enough. The reverse-path filter looks up a route from the local address with no output
interface, so even in loose mode it dropped every arriving packet once the host's default route was gone. Each address
of the interface now has a `from` rule as well. systemd-networkd deletes foreign rules, which an earlier test had missed
(systemd-unit.md), so notifications of routes and rules also cause a refresh, at most every 20 ms.

A socket that is bound to an interface never matches a route through the TUN device. For a link without `interface`,
the host's routes decide. A firewall mark and a second table, as in wg-quick, would let such a link work even if
`allowed_ips` covers a peer's endpoint, but would move all tunnel routes out of the main table and leave rules behind
after a crash. The daemon instead drops its own datagrams when it reads them from the TUN device, and logs the remedy.
