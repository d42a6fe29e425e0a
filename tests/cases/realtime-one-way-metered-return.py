#!/usr/bin/env python3
"""Promise: commands on a quick inbound path are delivered although the only way back is a satellite.

The mesh works only from the post to the drone, and the satellite has metered = true. The receiver's clock bound needs a
frame on the satellite every 10 s, but a metered link is pinged only every 20 to 25 s. So commands that arrive after
20 ms are discarded as late for about half of the time. The control sets metered = false.
"""

import json
import time

from lib.harness import run_test
from lib_realtime import IS_CONTROL, MESH, SATELLITE, Flow, Network, stop_flows


def check_delivery():
    with Network({"mesh": MESH, "sat": SATELLITE}) as network:
        post, drone = network.nodes
        for node in network.nodes:
            node.link_texts["sat"] = f"metered = {json.dumps(not IS_CONTROL)}"
        network.set_direction("mesh", drone, post, is_cut=True)
        network.start_daemons()
        flow = Flow("command", post, drone)
        time.sleep(10)
        start_time = time.time()
        time.sleep(60)
        stop_flows([flow])
        print("receiver drops:", drone.get_drops())
    summary = flow.summarize_interval(start_time)
    print(summary)
    if summary["max_gap_s"] > 0.5 or summary["delivered"] < 0.99 * summary["sent"]:
        return [f"{summary['delivered']} of {summary['sent']} commands delivered, longest gap {summary['max_gap_s']} s"]
    return []


run_test(check_delivery)
