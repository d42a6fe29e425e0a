#!/usr/bin/env python3
"""A tablet's chat must reach a distant member when the post is certified for a wider prefix.

The post serves 0.0.0.0/0, as a gateway to the internet does. With --control it serves no prefix.
"""

import time

from lib_lab_clients import IS_CONTROL, build_lan_chain, require, run_test, send_tablet_chat

GROUP = "239.2.3.1"


def test_wider_prefix(stack):
    network = build_lan_chain(stack, GROUP, gateway_count=1, post_prefixes=[] if IS_CONTROL else ["0.0.0.0/0"])
    time.sleep(8)
    for _ in range(3):
        counts = send_tablet_chat(network, GROUP, ["post-1", "engine-2"])
        print(f"received of 40: {counts}; drops of engine-2: {network.get_drops('engine-2', 'position')}")
    require(counts["post-1"] == 40, "the gateway did not forward the messages")
    return [] if counts["engine-2"] == 40 else [f"engine-2 received {counts['engine-2']} of 40 chat messages"]


run_test(test_wider_prefix)
