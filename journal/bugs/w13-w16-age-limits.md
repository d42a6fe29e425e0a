# "Never late" has limits at both hosts

**Found by** a review of the manual (a model): the age began when the daemon read a packet (W16), and a stall of the
host after the last check was excluded (W13).

**W16.** The age begins with the kernel's timestamp of the packet's entry into the tunnel, less 0.5 ms for the send
call; see [ingress-time.md](../ingress-time.md) and [wrong28-long-tun-queue.md](wrong28-long-tun-queue.md).

**W13.** The daemon checks the deadline just before its write, and keeps 3 ms for it. No process can prevent being
stopped between the two, so the manual keeps that assumption. A timer's signal could cancel the write after a stall in user space, but
not one inside the call, where the packet has not yet reached the IP stack. The TUN device has no expiry time for a packet. The case
`deadline-host-stalls-in-write` stalls that call, and gets a late command each time.

**The two histories (WRONG58).** In A the write that follows the check takes 10 µs. In B the host stops the process inside it for 200 ms. Up to the call they are the same, and A requires the write where B forbids it.

**Checked** by a second engineer (a model). The check is the last statement before the call, on whichever thread writes, and the kernel offers no expiry for the packet. The argument covers the decision and not the report: after the
call, the clock tells A from B.

**Closed as a limit.** The daemon reads the clock again after each real-time write to the tunnel or the LAN. If the deadline has passed, it counts the packet in `possibly_late_packets`, and P2 reads `warning` for 10 s.
The count is an upper bound, because the stall may have followed the delivery. The case demands the count and the state.

**Tests.** `TunDeviceTest.DatesPacketsThatWaitedInTheQueue` and `TunDeviceTest.DropsAndCountsAnExpiredPacket`.

**Verdict** of an independent checker (a model): WRONG58 is a limit. The clock is read after each real-time write to the tunnel and to the LAN, and a joined write counts each of its packets. The case counts at least the late
commands, and its control stays `enforced`. The count is in memory, so a restart clears it.
