#!/usr/bin/env python3
"""Promise: positions arrive over the satellite, whose delay is well within their 500 ms deadline.

The only link is a lossless satellite with 270 to 350 ms each way. The receiver overstates each age by over 160 ms and
discards positions as late, and the path counts as fast, so the deadline is not stretched. The control has a constant
delay of 350 ms.
"""

import time

from lib.harness import run_test
from lib_realtime import IS_CONTROL, SATELLITE, Flow, Network, stop_flows


def check_delivery():
    delay = {"delay_ms": 350} if IS_CONTROL else {"delay_ms": 270, "jitter_ms": 80}
    with Network({"sat": {**SATELLITE, **delay}}) as network:
        post, drone = network.nodes
        network.start_daemons()
        flows = [Flow("position", drone, post, rate_hz=5, size=200)]
        time.sleep(10)
        start_time = time.time()
        time.sleep(40)
        stop_flows(flows)
        print("receiver drops:", post.get_drops())
    summary = flows[0].summarize_interval(start_time)
    print(summary)
    if summary["delivered"] < 0.95 * summary["sent"]:
        return [f"{summary['delivered']} of {summary['sent']} positions delivered on a lossless link"]
    return []


run_test(check_delivery)
