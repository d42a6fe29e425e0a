# "Never late" has limits at both hosts

**Found by** a review of the manual (a model): the age began when the daemon read a packet (W16), and a stall of the
host after the last check was excluded (W13).

**W16.** The age begins with the kernel's timestamp of the packet's entry into the tunnel, less 0.5 ms for the send
call; see [ingress-time.md](../ingress-time.md) and [wrong28-long-tun-queue.md](wrong28-long-tun-queue.md).

**W13.** The daemon checks the deadline just before its write, and keeps 3 ms for it. No process can prevent being
stopped between the two, so the manual keeps that assumption. A timer's signal could cancel the write after a stall in user space, but
not one inside the call, where the packet has not yet reached the IP stack. The TUN device has no expiry time for a packet. The case
`deadline-host-stalls-in-write` stalls that call, and gets a late command each time.

**Tests.** `TunDeviceTest.DatesPacketsThatWaitedInTheQueue` and `TunDeviceTest.DropsAndCountsAnExpiredPacket`.
