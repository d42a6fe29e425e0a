#!/usr/bin/env python3
"""Promise: positions are served before video when capacity is short.

The only link is the 2 Mbit/s satellite with 10% loss. The drone sends five positions a second and 1.2 Mbit/s of video.
The video holds a queue in the link that is longer than the 60 ms that the clock bound leaves a position, so positions
are discarded as late while video is delivered. The control sends no video.
"""

import time

from lib.harness import run_test
from lib_realtime import IS_CONTROL, SATELLITE, Flow, Network, stop_flows


def check_delivery():
    with Network({"sat": {**SATELLITE, "loss": 0.1, "queue_ms": 1200}}) as network:
        post, drone = network.nodes
        network.start_daemons()
        time.sleep(3)
        flows = [Flow("position", drone, post, rate_hz=5, size=100)]
        if not IS_CONTROL:
            flows.append(Flow("video", drone, post, rate_hz=25, size=1200, burst_count=5))
        time.sleep(10)
        start_time = time.time()
        time.sleep(40)
        stop_flows(flows)
        print("receiver drops:", post.get_drops())
    summaries = [flow.summarize_interval(start_time) for flow in flows]
    print(summaries)
    if summaries[0]["delivered"] < 0.95 * summaries[0]["sent"]:
        return [f"{summaries[0]['delivered']} of {summaries[0]['sent']} positions delivered"]
    return []


run_test(check_delivery)
