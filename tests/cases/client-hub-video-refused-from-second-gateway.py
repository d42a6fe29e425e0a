#!/usr/bin/env python3
"""A viewer must get a LAN camera's group video while either of the LAN's two gateways is off.

The viewer's order of the gateways decides which one matters, so each stops in a fleet of its own. With --control both
run.
"""

import time
from contextlib import ExitStack

from lib_lab_clients import IS_CONTROL, build_camera_lan, run_test, watch_lan_camera

GROUP = "239.5.0.1"


def test_stopped_gateway(_):
    violations = []
    for gateway in ("gateway-1", "gateway-2") * 2:
        with ExitStack() as stack:
            network = build_camera_lan(stack, GROUP)
            if not IS_CONTROL:
                network.kill_daemon(gateway)
            time.sleep(3)
            sent_count, indexes = watch_lan_camera(stack, network, GROUP)
            description = f"viewer-1 received {len(set(indexes))} of {sent_count} packets"
            print(f"{description}; its drops: {network.get_drops('viewer-1', 'video')}")
        if len(set(indexes)) < 0.7 * sent_count:
            violations.append(f"with {gateway} off, {description}")
            break
    return violations


run_test(test_stopped_gateway)
