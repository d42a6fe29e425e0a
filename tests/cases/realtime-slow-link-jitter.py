#!/usr/bin/env python3
"""Promise: with only a slow path, commands and voice arrive as fast as that path allows.

The only link is lossless, and its delay is 150 to 210 ms each way. The receiver takes the jitter for a standing queue,
discounts 250 ms of the round trip without a time limit, and so discards every stretched packet as late. The manual
allows that for 32 s. The control has a constant delay of 210 ms.
"""

import time

from lib.harness import run_test
from lib_realtime import IS_CONTROL, SATELLITE, Flow, Network, stop_flows

SETTLE_DURATION_S, MEASUREMENT_DURATION_S = 36, 10


def check_delivery():
    delay = {"delay_ms": 210} if IS_CONTROL else {"delay_ms": 150, "jitter_ms": 60}
    with Network({"sat": {**SATELLITE, **delay}}) as network:
        post, drone = network.nodes
        network.start_daemons()
        flows = [Flow("command", post, drone), Flow("voice", post, drone, size=80)]
        time.sleep(SETTLE_DURATION_S)
        start_time = time.time()
        time.sleep(MEASUREMENT_DURATION_S)
        stop_flows(flows)
        print("receiver drops:", drone.get_drops())
    summaries = {flow.name: flow.summarize_interval(start_time) for flow in flows}
    print(summaries)
    return [
        f"{name}: {summary['delivered']} of {summary['sent']} delivered after {SETTLE_DURATION_S} s"
        for name, summary in summaries.items()
        if summary["delivered"] < 0.95 * summary["sent"]
    ]


run_test(check_delivery)
