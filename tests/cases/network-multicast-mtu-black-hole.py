#!/usr/bin/env python3
"""Promise: a member that does not hear broadcasts gets unicast copies, and vanishing large packets are split.

Fault: the mesh silently drops packets over 1,280 bytes. Unicast adapts, but broadcast frames use the interface's
MTU, and each small beacon returns the member to broadcasts. Most 1,250-byte positions to a group are lost for as
long as the test runs. With --control, the mesh drops nothing.
"""

import time

from lib.harness import run_command, run_test
from lib_network import IS_CONTROL, NetworkFleet, Probe

GROUP = "239.2.3.1"
DROP_RULE = (
    'table ip test { chain input { type filter hook input priority 0; iifname "mesh" meta length > 1280 drop; }; }'
)


def test_multicast_through_mtu_black_hole():
    with NetworkFleet(["sender", "member"]) as fleet:
        sender, member = fleet.nodes.values()
        fleet.add_all_peerings()
        fleet.set_link("mesh", sender, member)
        for node in (sender, member):
            node.groups = [GROUP]
            if not IS_CONTROL:
                run_command("ip", "netns", "exec", node.namespace, "nft", "--file", "-", input=DROP_RULE)
        fleet.start_daemons()
        sender.wait_for_peer(member)
        time.sleep(3)
        probes = [Probe("position", sender, [member], address, 1250).start_stream(1) for address in (GROUP, None)]
        time.sleep(20)
        start_time = time.time()
        time.sleep(31)
        multicast, unicast = (probe.summarize_period(start_time, start_time + 30) for probe in probes)
        print("multicast:", multicast, "\nunicast:", unicast)
    if unicast["delivered_count"] < 0.9 * unicast["sent_count"]:
        raise RuntimeError("unicast positions do not arrive either")
    return (
        []
        if multicast["delivered_count"] >= 0.9 * multicast["sent_count"]
        else [
            f"{multicast['delivered_count']} of {multicast['sent_count']} multicast "
            f"positions arrived; unicast ones all did"
        ]
    )


run_test(test_multicast_through_mtu_black_hole)
