# A LAN on a link's own interface is cut off

**Found by** a reviewer (a model). A post whose `eth0` is both a link's `interface` and its LAN forwarded 0 of 20 datagrams each way. Version 0.1 forwarded all.

**Cause.** The [packet filter](sec7-overlay-addresses-on-links.md) forwards nothing between a link and the overlay, unless `lan` names the interface.

**Why it stays.** Take two posts with the same file, the same addresses and `ip_forward = 1`. One's `eth0` is a trusted LAN, which its drones list in its `allowed_ips`.
The other's is a public network, and its drones list `0.0.0.0/0` or `10.0.0.0/8`. Forwarding the hosts of `eth0` serves the first, and on the second lets any host without a key
command a drone. The two differ only in whether the operator trusts those hosts, so no rule on the post is right for both.

| Rejected | Reason |
| --- | --- |
| Forward the link's connected network, and leave the check to the peer's `allowed_ips` | That is the second post's hole. |
| Forward it if no peer's endpoint lies in it | That also describes a public uplink, and any link on which the peers' endpoints are learned. |
| Each peer reports the prefixes that it lists for this node | A new message, and one peer's report would open the link toward all peers. A listed prefix also does not say that the link's hosts are trusted. |

**Change.** `kestrel doctor` names each such interface while forwarding is enabled, and warns if the node has no other LAN. Before, it said that the node had no LAN.

**Closed as a limit.** A second reader (a model), who had not written the argument, checked it. As written, the two posts' drones list different prefixes, which a post could be told. With `10.0.0.0/8` on the drones of both,
everything that the nodes can observe is equal, and the answers must still differ. So only the operator can decide, with `lan`. The drop was silent, however. The filter now counts those packets as `link_filter`, and the status
raises an alert with that remedy. The counter is a named object, because one inside a rule would make the table look edited. A kernel without counters gets the table without it, which was not tested on such a kernel.

**Tests.** `OverlayFilterTest.CountsThePacketsBetweenALinksHostsAndTheOverlay`, `DoctorNetworkTest.NamesALinkInterfaceWhoseHostsAreNotForwarded`. The case `network-single-ethernet-lan-cut` checks the alert and the count, and with `--control` the forwarding.
