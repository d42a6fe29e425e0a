# Two links with their own `gateway` on one interface used the same one

**Found by** an independent tester (a model). When that router failed, 250 of 250 commands were lost although the other worked.

**Cause.** The routing table and its rules belonged to the interface, and followed the main table.

**Fix.** Each such link also has a table of its own, with rules for its two source ports. They precede the main table's default route, which DHCP usually
points at one of the two routers, and follow its other routes. A reviewer (a model) showed the same fault where only one of the two links has a `gateway`
(`operator-gateway-ignored-beside-default-route`), so that link gets them too. A link that is alone on its interface gets no new rule.

**A regression.** A reviewer (a model) showed that the rules of a killed daemon sent a link to a gateway that the file no longer had (`operator-stale-port-rules-after-kill`).
Each new link now empties its table first (`DisablesThePortRouteOfAKilledDaemon`). The rules remain until a reboot, and select nothing.

**Test.** `LinkManagerTest.RoutesEachLinkOfOneInterfaceThroughItsOwnGateway`.

**Case.** `operator-two-gateways-on-one-interface`.
