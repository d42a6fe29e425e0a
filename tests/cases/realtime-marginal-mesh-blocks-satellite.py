#!/usr/bin/env python3
"""Promise: commands get through while a lossless satellite works, with no gap over 500 ms.

The mesh is at the edge of its range and loses 90% of its frames. Each frame that passes ends the silence that stretched
packets need, and makes the sender leave the satellite again. So a quarter of the commands or more are lost.
The control cuts the mesh completely, and every command arrives.
"""

import time

from lib.harness import run_test
from lib_realtime import IS_CONTROL, MESH, SATELLITE, Flow, Network, stop_flows


def check_delivery():
    with Network({"mesh": MESH, "sat": SATELLITE}) as network:
        post, drone = network.nodes
        network.start_daemons()
        flow = Flow("command", post, drone)
        time.sleep(8)
        network.set_link("mesh", loss=1 if IS_CONTROL else 0.9)
        time.sleep(5)
        start_time = time.time()
        time.sleep(40)
        stop_flows([flow])
        print("drops:", post.get_drops(), drone.get_drops())
    summary = flow.summarize_interval(start_time)
    print(summary)
    if summary["max_gap_s"] > 0.5 or summary["delivered"] < 0.9 * summary["sent"]:
        return [f"{summary['delivered']} of {summary['sent']} commands delivered, longest gap {summary['max_gap_s']} s"]
    return []


run_test(check_delivery)
