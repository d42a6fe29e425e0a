#!/usr/bin/env python3
"""Promise: classes are served in the order command, voice, position, and a lower class yields when capacity collapses.

The mesh is cut, and a lossless 250 kbit/s LTE link remains. Voice of 32 kbit/s fits it. Positions of 240 kbit/s do not
fit beside it, and must be shed. Voice is measured from 5 s after the cut. --control sends no positions.
"""

import time

from lib.harness import run_test
from lib_realtime import IS_CONTROL, MESH, Flow, Network, stop_flows


def check_voice():
    with Network({"mesh": MESH, "lte": {"delay_ms": 30, "rate_kbit": 250}}) as network:
        post, drone = network.nodes
        network.start_daemons()
        flows = [Flow("voice", post, drone, 50, 80)]
        if not IS_CONTROL:
            flows.append(Flow("position", post, drone, 100, 300))
        time.sleep(5)
        network.set_link("mesh", is_cut=True)
        time.sleep(5)
        start_time = time.time()
        time.sleep(30)
        print("drops:", post.get_drops(), drone.get_drops())
        stop_flows(flows)
    for flow in flows:
        print(flow.traffic_class, flow.format_timeline(start_time), flow.summarize_interval(start_time))
    summary = flows[0].summarize_interval(start_time)
    if summary["delivered"] < 0.9 * summary["sent"]:
        return [f"{summary['delivered']} of {summary['sent']} voice packets delivered, gap {summary['max_gap_s']} s"]
    return []


run_test(check_voice)
