#!/usr/bin/env python3
"""A tablet's chat must still reach a distant member after one of its LAN's two gateways stops.

The member has once pinged the gateway that stops, so it holds only that certificate. With --control it has pinged both.
"""

import time

from lib_lab_clients import IS_CONTROL, build_lan_chain, require, run_test, send_tablet_chat

GROUP = "239.2.3.1"
NODES = ["post-1", "engine-2"]


def test_gateway_failover(stack):
    network = build_lan_chain(stack, GROUP, gateway_count=2)
    time.sleep(8)
    for gateway in ("gateway-1", "gateway-2") if IS_CONTROL else ("gateway-1",):
        network.run_lab("exec", "engine-2", "ping", "-c", 3, "-w", 10, network.get_address(gateway))
    counts = send_tablet_chat(network, GROUP, NODES)
    require(counts == dict.fromkeys(NODES, 40), f"with both gateways, the members received {counts} of 40 messages")
    network.kill_daemon("gateway-1")
    time.sleep(30)
    counts = send_tablet_chat(network, GROUP, NODES)
    print(f"30 s after gateway-1 stopped: {counts}; drops of engine-2: {network.get_drops('engine-2', 'position')}")
    require(counts["post-1"] == 40, "gateway-2 did not forward the messages")
    return [] if counts["engine-2"] == 40 else [f"engine-2 received {counts['engine-2']} of 40 chat messages"]


run_test(test_gateway_failover)
