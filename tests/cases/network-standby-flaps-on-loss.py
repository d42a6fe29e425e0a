#!/usr/bin/env python3
"""Promise: traffic for a shared prefix stays with the first post until another has a better path.

Fault: both posts run throughout, on equal 20 ms links with 30% independent loss. Each false alarm of the liveness check
moves the traffic to the other post. With --control, the links are lossless.
"""

import time

from lib.harness import run_test
from lib_network import IS_CONTROL, NetworkFleet, Probe

ANYCAST_ADDRESS = "10.98.0.1"
DURATION_S = 90


def test_standby_under_loss():
    with NetworkFleet(["drone", "post-1", "post-2"]) as fleet:
        drone, *posts = fleet.nodes.values()
        for post in posts:
            post.extra_addresses = [ANYCAST_ADDRESS]
            fleet.add_peering(drone, post)
            fleet.set_link("mesh", drone, post, delay_ms=20, loss=0 if IS_CONTROL else 0.3)
        fleet.start_daemons()
        for post in posts:
            drone.wait_for_peer(post)
        time.sleep(8)
        summary = Probe("command", drone, posts, ANYCAST_ADDRESS).start_stream(50).measure_period(DURATION_S)
        print(summary)
    return (
        []
        if summary["receiver_change_count"] == 0
        else [
            f"the commands changed posts {summary['receiver_change_count']} times "
            f"in {DURATION_S} s; no post or link failed"
        ]
    )


run_test(test_standby_under_loss)
