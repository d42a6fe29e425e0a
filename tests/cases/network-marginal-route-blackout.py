#!/usr/bin/env python3
"""Promise: every class uses a route as a direct path, and commands arrive within 80 ms.

Fault: a route of two lossless 26 ms hops counts as fast, so it replaces the satellite. The clock bound for marginal
paths excludes routes, so every command looks late and none is delivered, although the satellite delivered them
before. With --control, the same 52 ms are one direct hop.
"""

import time

from lib.harness import run_test
from lib_network import IS_CONTROL, NetworkFleet, Probe


def test_commands_on_marginal_route():
    with NetworkFleet(["engine-1", "post", "engine-2"], media=["lte", "satellite"]) as fleet:
        sender, relay, receiver = fleet.nodes.values()
        fleet.add_all_peerings()
        for first, second in [(sender, receiver)] if IS_CONTROL else [(sender, relay), (relay, receiver)]:
            fleet.set_link("lte", first, second, delay_ms=52 if IS_CONTROL else 26, rate_kbit=10000)
        fleet.set_link("satellite", sender, receiver, delay_ms=300, rate_kbit=2000)
        fleet.start_daemons()
        sender.wait_for_peer(receiver)
        time.sleep(3)
        commands = Probe("command", sender, [receiver]).start_stream(50)
        time.sleep(35)
        summary = commands.measure_period(10)
        print(summary, sender.list_paths(receiver))
    return (
        []
        if summary["delivered_count"] >= 0.98 * summary["sent_count"]
        else [
            f"{summary['delivered_count']} of {summary['sent_count']} commands "
            f"arrived, with a 52 ms route and a satellite alive"
        ]
    )


run_test(test_commands_on_marginal_route)
