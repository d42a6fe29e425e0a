#!/usr/bin/env python3
"""Promise: without an adequate direct path, a node finds routes through one or two other nodes.

Fault: the mesh is a chain post - engine-1 - engine-2 - drone of 10 ms hops, and every node also has a 300 ms
satellite link. A relay that has any live path to the target, here the satellite, does not forward the query to a
second relay. The 30 ms route is never found, and commands stay on the satellite. With --control, the two relays
have no satellite link.
"""

import itertools
import time

from lib.harness import run_test
from lib_network import IS_CONTROL, NetworkFleet, Probe


def test_two_relays_beside_satellite():
    with NetworkFleet(["post", "engine-1", "engine-2", "drone"], media=["mesh", "satellite"]) as fleet:
        nodes = list(fleet.nodes.values())
        post, drone = nodes[0], nodes[-1]
        fleet.add_all_peerings()
        for first, second in zip(nodes, nodes[1:], strict=False):
            fleet.set_link("mesh", first, second, delay_ms=10)
        for first, second in [(post, drone)] if IS_CONTROL else itertools.combinations(nodes, 2):
            fleet.set_link("satellite", first, second, delay_ms=300, rate_kbit=2000)
        fleet.start_daemons()
        post.wait_for_peer(drone)
        time.sleep(5)
        commands = Probe("command", post, [drone]).start_stream(50)
        time.sleep(25)
        summary = commands.measure_period(10)
        print(summary, post.list_paths(drone))
    is_on_time = summary["delivered_count"] >= 0.98 * summary["sent_count"] and summary["median_age_ms"] < 80
    return (
        []
        if is_on_time
        else [
            f"25 to 35 s after the commands began, their median age was "
            f"{summary['median_age_ms']} ms; expected about 30 ms through the two relays"
        ]
    )


run_test(test_two_relays_beside_satellite)
