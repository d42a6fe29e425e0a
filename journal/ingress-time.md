# When did the application send this packet?

A packet's age starts at the application's `send` call, but a read from a TUN device carries no timestamp, and the
packet may have waited for seconds while the daemon was stopped. An estimate that is too late breaks P2. One that is
too early wastes the deadline: for a 1 Hz flow, "the queue was last empty a second ago" discards every command.

## Options

One process sent 400 datagrams, about 20 ms apart, each holding the clock reading taken just before its `send`. It
stopped the reader with SIGSTOP for the third hundred (2 s). The error is the estimate minus that reading, so a positive
error is unsafe. One run each, on a KVM guest with Linux 7.3 whose idle cores halt; the reader had `SCHED_FIFO`.

| estimate | median error | most positive | most negative | notes |
| --- | --- | --- | --- | --- |
| Queue last seen empty | -20.7 ms | -20.0 ms | -2,100 ms | The error is the gap between packets. |
| The same, with a wake-up every 1 ms | -0.66 ms | +0.08 ms | -2,075 ms | 3.6% of a core; the idle budget is 0.5%. |
| Wake-up time minus the run-queue wait from `/proc`; last empty time after a SIGCONT | +0.16 ms | +0.29 ms | -2,100 ms | By construction blind to a cgroup freeze, a debugger and a stalled virtual CPU. |
| **Kernel timestamp from a packet socket on the TUN device** | +0.05 ms | +0.23 ms | +0.04 ms | Exact through the pause. |

The timestamp is taken inside the send call, so its error is small and positive, and the daemon subtracts 0.5 ms. That
allowance was 0.25 ms until this run showed 0.23 ms. No method can see a sender that is preempted between its own clock
reading and the timestamp; the receiver's scheduling margin has to cover that.

An eBPF filter on the device could stamp packets with the boot clock directly. It was not tried: it needs `CAP_BPF`
and a loader, and does not follow time namespaces.

The packet socket costs `CAP_NET_RAW`, a 520 KiB ring, 7 to 16 ms at start and 16 to 28 ms at exit (grace periods in the
kernel), and about 1.1 µs in each send call (4.7 against 3.6 µs on a TUN device with no tap and no offloads; once for
each super-packet). It also saves a system call: an empty ring means an empty queue, so no read ends in `EAGAIN`.

## Matching timestamps to packets

The first design compared each ring entry with the packet's leading bytes. It fails on identical packets: after one
overflow, a periodic IPv6 heartbeat would match its predecessor's entry forever.

`IngressClock` counts instead. Each read takes the oldest entry. An entry is written before its packet is queued, and
the ring is longer than the queue, so the ring never holds fewer entries than the queue, and the entry that a packet
takes already existed when the packet was queued. Packets that the queue dropped leave surplus entries, which only make
estimates earlier. They are discarded when the queue is empty and they are over 1 ms old.

The device has the `noqueue` discipline, because the timestamp is taken when a packet leaves the discipline. A user who
installs another one, or raises `txqueuelen`, voids the argument.

## The wall clock

Packet timestamps are `CLOCK_REALTIME`, and the engine runs on `CLOCK_BOOTTIME`. Each batch samples both (0.36 µs), and
`WallClockRange` keeps the range of offsets since the queue was last empty. An ingress time uses the offset that makes
it earliest, and a datagram's receive time (`SO_TIMESTAMPNS`) the one that makes it latest. After a step, the estimate
for one batch falls back on the last empty time, which is at most 1 s old in a running daemon. A timestamp that lies in
the future is ignored.

Two opposite steps between consecutive samples go unnoticed if they are smaller than the packet's wait. That takes a
clock that is stepped forward and back again during one pause of the daemon.

The sample reads the wall clock with the system call and not through the C library *(Replaced: it calls the C library's
own function, found with `dlsym`; see [speed.md](speed.md))*. A preloaded library that fakes the
time, as the lab's does, cannot change the kernel's timestamps, and a small disagreement could not be detected.
