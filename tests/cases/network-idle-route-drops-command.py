#!/usr/bin/env python3
"""Promise: commands arrive within 80 ms through a relay, as on a direct path.

Fault: an idle route is probed every 4 minutes, while the bound on the peer's clock loosens by 0.4 ms each second. After
85 s without traffic, a command that would cross two lossless 20 ms hops in 40 ms is dropped as expired.
With --control, the route is idle for only 8 s.
"""

import time

from lib.harness import run_test, wait_until
from lib_network import IS_CONTROL, NetworkFleet, Probe

IDLE_S = 8 if IS_CONTROL else 85


def test_command_after_idle_route():
    with NetworkFleet(["post", "engine", "drone"]) as fleet:
        post, relay, drone = fleet.nodes.values()
        fleet.add_all_peerings()
        fleet.set_link("mesh", post, relay, delay_ms=20)
        fleet.set_link("mesh", relay, drone, delay_ms=20)
        fleet.start_daemons()
        wait_until(lambda: post.has_live_route(drone), 15, "route from post to drone")
        commands = Probe("command", post, [drone])
        time.sleep(IDLE_S)
        print("paths before the command:", post.list_paths(drone))
        commands.send_datagram()
        time.sleep(2)
        summary = commands.summarize_period()
        print(summary)
        print("post:", post.get_peer_status(drone)["classes"]["command"])
        print("drone:", drone.get_peer_status(post)["classes"]["command"])
    return (
        []
        if summary["delivered_count"] == 1
        else [f"the only command after {IDLE_S} s without traffic was not delivered over a live, lossless 40 ms route"]
    )


run_test(test_command_after_idle_route)
