# The package under systemd

The package and its unit had only been read, and imitated with `setpriv`. The question was whether the README and the
deployment page work as written on a machine that has nothing else installed.

## Method

Two QEMU machines in software emulation ran a Debian 12 `minbase` root of 142 packages, with Linux 6.1 and systemd 252,
on x86-64. Two Ethernet links, a 16550 UART and an emulated FTDI adapter joined them. The demo was built and simulated
in a copy of the same root with `chroot`, and the README's lab commands ran on that build in one of the machines.

## What worked unchanged

- Installation, `kestrel init`, the start, `ping`, `kestrel status`, and a 3 MB file with the same SHA-256 at the peer.
- Both serial ports under the device policy and the system call filter. The adapter was first plugged in after the
  start, and then unplugged and plugged in again.
- Real-time scheduling of the data plane through `LimitRTPRIO`, a host name as an endpoint, and the dashboard.
- The restart after SIGKILL. After SIGSTOP, the watchdog had a new daemon ready 7 s later.
- A reboot, and a reset of the machine directly after the store had confirmed a message, which then arrived.
- Upgrade, reinstallation, removal and purge.

We expected systemd-networkd to delete a link's `gateway` rule for good. The rule and its route were present 5 s after
a restart of networkd, and after `networkctl reconfigure`.

## Faults

| Fault | Decision |
| --- | --- |
| Every `systemctl reload` failed with status 203. `kill` is in procps, which a minimal system lacks. | The shell's built-in command sends the signal. A dependency on procps would not have covered `cmake --install`. |
| With the inbox in `/var/tmp`, the sender was told that a file had arrived, and a restart then deleted it with the rest of `PrivateTmp`. | The unit has no `PrivateTmp`, so both temporary directories are read-only. The daemon uses neither. |
| With a read-only `/etc/kestrel`, `chown` failed although the owner was already right, and the daemon never started. | The unit ignores that command's status. An unreadable key still gets the daemon's own error. |
| Without a configuration, `systemctl start` succeeded and started nothing. | `AssertPathExists` replaces `ConditionPathExists`. |
| `kestrel doctor` reported no failure for an inbox outside `ReadWritePaths`, or for an outbox directory that root had created. It looked with root's permissions and mounts. | The check `directories` takes the daemon's user and process from the control socket, and looks through its mount namespace. |
| In the README's order, `scripts/package` failed in the build directory that `sudo scripts/demo` had created. | The README runs it with `sudo`. |
| A dashboard address that no interface has stopped the whole daemon from starting. | The listener sets `IP_FREEBIND`. |

The first recipe for sharing the inbox used a set-group-ID directory of the users' own group. Received files still had
the group `kestrel`, so the manual adds the users to that group instead.

`systemd-analyze verify --man=no` reports nothing. `systemd-analyze security` gave an exposure of 2.2 with `PrivateTmp`,
and gives 2.4 without it.

## Not run

The arm64 package, a CDC ACM serial device, and the 53-daemon demo and `scripts/test` on the clean root.
