#!/usr/bin/env python3
"""Promise: traffic is carried over every link that delivers, and losses are repaired.

A 50 Mbit/s mesh loses 80% of its frames, beside a lossless LTE link that has fallen to 100 kbit/s. Repeats on the mesh
can deliver most of the voice, but the receiver abandons it for a link that cannot carry the load.
--control uses 50% loss, at which the receiver keeps the mesh.
"""

import time

from lib.harness import run_test
from lib_realtime import IS_CONTROL, MESH, Flow, Network, stop_flows

MIN_DELIVERED_RATIO = 0.7
MAX_GAP_S = 3


def check_delivery():
    with Network({"mesh": MESH, "lte": {"delay_ms": 30, "rate_kbit": 100}}) as network:
        post, drone = network.nodes
        network.start_daemons()
        flows = [Flow("voice", post, drone, 50, 200), Flow("position", post, drone, 20, 300)]
        time.sleep(5)
        network.set_link("mesh", loss=0.5 if IS_CONTROL else 0.8)
        time.sleep(5)
        start_time = time.time()
        time.sleep(35)
        print({path["link"]: path["state"] for path in post.get_status()["peers"][0]["paths"]})
        stop_flows(flows)
    violations = []
    for flow in flows:
        summary = flow.summarize_interval(start_time)
        print(flow.traffic_class, flow.format_timeline(start_time), summary)
        if summary["delivered"] < MIN_DELIVERED_RATIO * summary["sent"] or summary["max_gap_s"] > MAX_GAP_S:
            violations.append(
                f"{summary['delivered']} of {summary['sent']} {flow.traffic_class} packets delivered, "
                f"longest gap {summary['max_gap_s']} s"
            )
    return violations


run_test(check_delivery)
