# Overlay traffic while the daemon is stopped

## Problem

The TUN device vanished with the process, and its routes with it. A ground station that kept sending to 10.99.0.2 then
sent MAVLink in plaintext to the default gateway. A packet capture on the uplink showed it after a SIGKILL, and the same
holds from boot until the first start.

## Options

The first three were judged from how the kernel looks up routes, and were not built.

| Option | Judgment |
| --- | --- |
| An `unreachable` route behind each tunnel route | The first plan. Such a route has no interface, so it also matches a socket that is bound to a link. A peer with `0.0.0.0/0`, or a prefix that covers an endpoint, would cut off the daemon's own links. systemd-networkd also deletes routes that have no interface. |
| The same through `lo` | It would skip bound sockets, but IPv4 delivers such packets locally: a command for a drone would reach a listener on the post. |
| An nftables rule | Needs another library and kernel modules, and a firewall's `flush ruleset` removes it. |
| **A persistent TUN device** | No second set of routes exists. Without a reader the device has no carrier and drops everything. Programs also keep their bound addresses and multicast memberships through a restart. |

## What persistence brought with it

- Any user may attach to a persistent device that has no owner, and read the plaintext. The daemon sets the owner.
- The next daemon finds old addresses and routes. It compares the kernel's lists with its configuration, and the same
  function restores what another program has deleted.
- After `interface` is renamed, the old device would keep the overlay's routes. Each device carries the path of its
  configuration as its alias, and unused ones with that alias are removed.
- The device is already up when a daemon attaches, so packets can enter its queue before the timestamp tap exists. They
  are discarded, because each would take the timestamp of a later packet.
- The sysctl `ignore_routes_with_linkdown` makes the kernel skip the routes. It is off by default, and `kestrel doctor`
  fails if it is on.

`kestrel-interface.service` has been checked with `systemd-analyze verify`, and its command in a network namespace. It has
not been run in a booted system.
