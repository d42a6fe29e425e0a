#!/usr/bin/env python3
"""Promise: without an adequate direct path, a node finds a route, and commands arrive within 80 ms.

Fault: a drone is out of mesh range for a few seconds, so commands take routes through two engines and their 300 ms
satellite links. The drone then enters the mesh range of an engine. The search has ended, because two relays are usable
however slow they are, so the 20 ms route is never found. With --control, that mesh hop exists from the start.
"""

import time

from lib.harness import run_test, wait_until
from lib_network import IS_CONTROL, NetworkFleet, Probe


def test_fast_route_after_slow_routes():
    with NetworkFleet(["post", "engine-1", "engine-2", "drone"], media=["mesh", "satellite"]) as fleet:
        post, *engines, drone = fleet.nodes.values()
        fleet.add_all_peerings()
        for engine in engines:
            fleet.set_link("mesh", post, engine, delay_ms=10)
            fleet.set_link("satellite", engine, drone, delay_ms=300, rate_kbit=2000)
        fleet.set_link("mesh", engines[0], drone, delay_ms=10, is_cut=not IS_CONTROL)
        fleet.start_daemons()
        wait_until(lambda: post.has_live_route(drone), 20, "route from post to drone")
        commands = Probe("command", post, [drone]).start_stream(50)
        time.sleep(6)
        print("out of range:", commands.measure_period(2), post.list_paths(drone))
        fleet.set_link("mesh", engines[0], drone, is_cut=False)
        wait_until(lambda: ("mesh", "alive") in engines[0].list_paths(drone), 10, "mesh path from engine-1 to drone")
        time.sleep(40)
        summary = commands.measure_period(10)
        print("in range:", summary, post.list_paths(drone))
    is_on_time = summary["delivered_count"] >= 0.98 * summary["sent_count"] and summary["median_age_ms"] < 80
    return (
        []
        if is_on_time
        else [
            f"40 to 50 s after a 20 ms route became possible, the median command age was {summary['median_age_ms']} ms"
        ]
    )


run_test(test_fast_route_after_slow_routes)
