# Two links with their own `gateway` on one interface used the same one

**Found by** an independent tester (a model). When that router failed, 250 of 250 commands were lost although the other worked.

**Cause.** The routing table and its rules belonged to the interface, and followed the main table.

**Fix.** Each such link also has a table of its own, with rules for its two source ports. They precede the main table's default route, which DHCP usually
points at one of the two routers, and follow its other routes. Other links get no new rule.

**Limit.** A daemon that is killed leaves these rules. If it then starts with only one of the two links, they remain until a reboot.

**Test.** `LinkManagerTest.RoutesEachLinkOfOneInterfaceThroughItsOwnGateway`.

**Case.** `operator-two-gateways-on-one-interface`.
