#!/usr/bin/env python3
"""Promise: with only the satellite, commands are still delivered, as fast as it allows.

Fault: the only direct path is the satellite, and both ends are in mesh range of one engine. Each isolated command
leaves by satellite and starts a route search. The new route's probes arrive before the command, so the receiver
sees a live fast path and discards the command as late. The route is released before the next one. With --control,
the engine has `relay = false`.
"""

import time

from lib.harness import run_test
from lib_network import IS_CONTROL, NetworkFleet, Probe

COMMAND_COUNT, INTERVAL_S = 5, 12


def test_isolated_commands_beside_relay():
    with NetworkFleet(["post", "engine", "drone"], media=["mesh", "satellite"]) as fleet:
        post, relay, drone = fleet.nodes.values()
        fleet.add_all_peerings()
        relay.node_options["relay"] = not IS_CONTROL
        fleet.set_link("mesh", post, relay, delay_ms=10)
        fleet.set_link("mesh", relay, drone, delay_ms=10)
        fleet.set_link("satellite", post, drone, delay_ms=300, rate_kbit=2000)
        fleet.start_daemons()
        post.wait_for_peer(drone)
        commands = Probe("command", post, [drone])
        for _ in range(COMMAND_COUNT):
            time.sleep(INTERVAL_S)
            commands.send_datagram()
        time.sleep(2)
        summary = commands.summarize_period()
        print(summary, post.list_paths(drone))
        print("post:", post.get_peer_status(drone)["classes"]["command"])
        print("drone:", drone.get_peer_status(post)["classes"]["command"])
    return (
        []
        if summary["delivered_count"] == COMMAND_COUNT
        else [
            f"{summary['delivered_count']} of {COMMAND_COUNT} commands arrived, with every link lossless and unchanged"
        ]
    )


run_test(test_isolated_commands_beside_relay)
