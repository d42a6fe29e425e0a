#!/usr/bin/env python3
"""With no fast link alive, "packets keep flowing for as long as half of its round trip is within max_deadline_ms". A
relayed route counts as one link.

A post sends commands to a drone through two relays, and gets voice back. Each hop has 15 ms and 12% loss. The delay of
the drone's hops rises to 150 ms for 4 s, five times. No gap in the commands may exceed 1 s. --control keeps the delay.
"""

import time

from lib.harness import run_test
from lib_network import IS_CONTROL, NetworkFleet, Probe

RISE_COUNT, PERIOD_S, LOSS = 5, 4, 0.12


def test_delay_rise():
    with NetworkFleet(["post", "engine-1", "engine-2", "drone"], media=["mesh"]) as fleet:
        post, *relays, drone = fleet.nodes.values()
        fleet.add_all_peerings()
        for relay in relays:
            for node in (post, drone):
                fleet.set_link("mesh", node, relay, delay_ms=15, loss=LOSS)
        fleet.start_daemons()
        post.wait_for_peer(drone)
        commands = Probe("command", post, [drone]).start_stream(50)
        Probe("voice", drone, [post], payload_bytes=60).start_stream(50)
        time.sleep(6)
        start_times = []
        for _ in range(RISE_COUNT):
            start_times.append(time.time())
            for delay_ms in (15 if IS_CONTROL else 150, 15):
                for relay in relays:
                    fleet.set_link("mesh", drone, relay, delay_ms=delay_ms)
                time.sleep(PERIOD_S)
        gaps_s = [commands.summarize_period(start - 0.5, start + PERIOD_S + 2)["max_gap_s"] for start in start_times]
    print(f"longest gap of each rise: {gaps_s} s")
    return [f"no command arrived for {max(gaps_s)} s"] if max(gaps_s) > 1 else []


run_test(test_delay_rise)
