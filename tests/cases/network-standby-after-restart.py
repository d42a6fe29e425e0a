#!/usr/bin/env python3
"""Promise: traffic for a shared prefix goes to the first post until another has a better path.

Fault: both posts are healthy on equal links. If the drone's daemon restarts while a program is sending, the post whose
handshake ends first takes the prefix, and keeps it. With --control, the program pauses during each restart.
"""

import time

from lib.harness import run_test
from lib_network import IS_CONTROL, NetworkFleet, Probe

ANYCAST_ADDRESS = "10.98.0.1"
RESTART_COUNT = 20


def test_first_post_after_restart():
    with NetworkFleet(["drone", "post-1", "post-2"]) as fleet:
        drone, *posts = fleet.nodes.values()
        for post in posts:
            post.extra_addresses = [ANYCAST_ADDRESS]
            fleet.add_peering(drone, post)
            fleet.set_link("mesh", drone, post, delay_ms=15, jitter_ms=10)
        fleet.start_daemons()
        time.sleep(2)
        commands, receivers = Probe("command", drone, posts, ANYCAST_ADDRESS).start_stream(100), []
        for _ in range(RESTART_COUNT):
            if IS_CONTROL:
                commands.stop_stream()
            drone.kill_daemon()
            drone.start_daemon()
            time.sleep(1)
            if IS_CONTROL:
                commands.start_stream(100)
            receivers.append(list(commands.measure_period(1, settle_s=0.2)["receiver_counts"]))
    print(receivers)
    standby_count = sum("post-2" in names for names in receivers)
    return (
        [f"after {standby_count} of {RESTART_COUNT} restarts, the commands went to the standby"]
        if standby_count
        else []
    )


run_test(test_first_post_after_restart)
