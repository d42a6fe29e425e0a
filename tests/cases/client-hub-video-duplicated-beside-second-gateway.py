#!/usr/bin/env python3
"""A viewer must get each packet of a LAN camera once when one of the LAN's two gateways has a metered link.

The viewer's order of the gateways decides which one matters, so each is metered in a fleet of its own. With --control
neither is metered.
"""

import time
from contextlib import ExitStack

from lib_lab_clients import IS_CONTROL, build_camera_lan, run_test, watch_lan_camera

GROUP = "239.5.0.1"


def test_metered_gateway(_):
    for gateway in ("gateway-2", "gateway-1") * 2:
        with ExitStack() as stack:
            network = build_camera_lan(stack, GROUP, metered_gateway=None if IS_CONTROL else gateway)
            time.sleep(2)
            sent_count, indexes = watch_lan_camera(stack, network, GROUP)
        description = f"viewer-1 received {len(indexes)} packets, {len(set(indexes))} distinct, of {sent_count}"
        print(description)
        if indexes != sorted(set(indexes)) or len(indexes) < 0.7 * sent_count:
            return [f"with {gateway} metered, {description}"]
    return []


run_test(test_metered_gateway)
