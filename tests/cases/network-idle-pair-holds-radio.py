#!/usr/bin/env python3
"""Promise: a relay's radio carries commands for one pair of nodes as a last resort.

Fault: a drone has only a radio to one engine. A second engine sends it commands for 3 s and stops. That idle route
is never released, and its probes renew the pair's lease on the radio, so the post's commands to the drone never get
a route. With --control, the second engine sends nothing.
"""

import time

from lib.harness import run_test
from lib_network import IS_CONTROL, NetworkFleet, Probe, Radio


def test_commands_after_idle_pair():
    with NetworkFleet(["post", "engine-1", "engine-2", "drone"]) as fleet:
        post, relay, other, drone = fleet.nodes.values()
        fleet.add_all_peerings()
        Radio("radio", [relay, drone])
        for node in (post, other):
            fleet.set_link("mesh", node, relay, delay_ms=5)
        fleet.start_daemons()
        relay.wait_for_peer(drone)
        time.sleep(3)
        if not IS_CONTROL:
            earlier = Probe("command", other, [drone]).start_stream(10)
            time.sleep(3)
            earlier.stop_stream()
            print("engine-2:", earlier.summarize_period())
        time.sleep(40)
        commands = Probe("command", post, [drone]).start_stream(10)
        time.sleep(5)
        summary = commands.measure_period(20)
        print("post:", summary, post.list_paths(drone), "engine-2:", other.list_paths(drone))
    return (
        []
        if summary["delivered_count"] >= 0.9 * summary["sent_count"]
        else [
            f"{summary['delivered_count']} of {summary['sent_count']} commands "
            f"arrived, 45 to 65 s after the radio's last "
            "use by another pair"
        ]
    )


run_test(test_commands_after_idle_pair)
