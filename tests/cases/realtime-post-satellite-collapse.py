#!/usr/bin/env python3
"""Promise: with only the satellite, the commands for 12 drones are still delivered.

The post's own 2 Mbit/s satellite uplink (tc tbf, 300 ms, no loss) is the only link to 12 drones. Each gets 50 commands
of 23 bytes a second, which is about 380 kbit/s on the wire for all of them. Their copies fill the uplink, and a large
share of the commands is discarded as late. The control sends commands to four of the drones.
"""

import time

from lib.harness import run_test
from lib_realtime import IS_CONTROL, SATELLITE, Flow, Network, stop_flows

DRONE_COUNT = 12


def check_delivery():
    with Network({"sat": SATELLITE}, ["post"] + [f"drone-{index}" for index in range(DRONE_COUNT)]) as network:
        post, *drones = network.nodes
        post.peers = drones
        for drone in drones:
            drone.peers = [post]
            network.set_link("sat", (post, drone), **SATELLITE)
        post.run_command(
            *["tc", "qdisc", "add", "dev", "sat", "root", "tbf", "rate", "2mbit", "burst", "4k", "limit", "300000"]
        )
        network.start_daemons(network.nodes)
        time.sleep(6)
        flows = [Flow("command", post, drone) for drone in drones[: 4 if IS_CONTROL else DRONE_COUNT]]
        time.sleep(15)
        start_time = time.time()
        time.sleep(35)
        stop_flows(flows, drain_s=3)
        print("sent bytes:", post.get_status()["links"][0]["sent_bytes"], "drops at one drone:", drones[0].get_drops())
    summaries = [flow.summarize_interval(start_time) for flow in flows]
    sent_count, delivered_count = (sum(summary[key] for summary in summaries) for key in ("sent", "delivered"))
    max_median_ms = max(summary["median_ms"] or 0 for summary in summaries)
    result = f"{delivered_count} of {sent_count} commands delivered, with a median age of up to {max_median_ms} ms"
    print(result)
    return [result] if delivered_count < 0.99 * sent_count or max_median_ms > SATELLITE["delay_ms"] + 100 else []


run_test(check_delivery)
