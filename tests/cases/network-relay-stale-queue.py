#!/usr/bin/env python3
"""Promise: while a fast route is alive, commands arrive within 80 ms, with no gap over 500 ms.

Fault: other traffic holds a 400 ms queue on the relay's metered LTE hop for 5 s. The relay then drops every frame
for that hop, so it gets no new delay sample, and keeps dropping until the hop's idle ping, up to 25 s after the
queue has gone. With --control, LTE is not metered, so that ping comes within 1.2 s.
"""

import time

from lib.harness import run_test
from lib_network import IS_CONTROL, NetworkFleet, Probe

EPISODE_COUNT, CONGESTION_S, MAX_GAP_S = 4, 5, 4


def test_commands_after_hop_congestion():
    with NetworkFleet(["engine-1", "post", "engine-2"], media=["lte"]) as fleet:
        sender, relay, receiver = fleet.nodes.values()
        fleet.add_all_peerings()
        for node in fleet.nodes.values():
            node.link_options["lte"] = {"metered": not IS_CONTROL}
        for node in (sender, receiver):
            fleet.set_link("lte", node, relay, delay_ms=15, rate_kbit=5000)
        fleet.start_daemons()
        sender.wait_for_peer(relay)
        commands = Probe("command", sender, [receiver]).start_stream(50)
        time.sleep(6)
        for _ in range(EPISODE_COUNT):
            fleet.set_direction("lte", relay, receiver, queue_ms=400)
            for _ in range(CONGESTION_S * 10):
                time.sleep(0.1)
                fleet.set_direction("lte", relay, receiver, queue_ms=100)
            time.sleep(1)
            start_time = time.time()
            summary = commands.measure_period(8)
            if summary["max_gap_s"] > MAX_GAP_S:
                time.sleep(20)
                summary = commands.summarize_period(start_time, time.time() - 1)
                print(summary)
                return [f"no command arrived for {summary['max_gap_s']} s after the queue had drained"]
            print(summary)
    return []


run_test(test_commands_after_hop_congestion)
