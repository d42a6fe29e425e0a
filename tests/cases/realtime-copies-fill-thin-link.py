#!/usr/bin/env python3
"""Promise: commands arrive on LTE at any rate that carries them, and copies never exceed a path's rate.

The only traffic is 50 commands of 23 bytes a second, about 32 kbit/s on the wire without copies. The lossless LTE link
(30 to 40 ms) falls to 200 kbit/s. The commands' own copies then hold a queue of about 40 ms, and the receiver discards
half of the commands as late for as long as the rate lasts. The control keeps 20 Mbit/s.
"""

import time

from lib.harness import run_test
from lib_realtime import IS_CONTROL, LTE, Flow, Network, stop_flows


def check_delivery():
    with Network({"lte": {**LTE, "queue_ms": 1000}}) as network:
        post, drone = network.nodes
        network.start_daemons()
        flow = Flow("command", post, drone)
        time.sleep(8)
        if not IS_CONTROL:
            network.set_link("lte", rate_kbit=200)
        time.sleep(10)
        start_time = time.time()
        time.sleep(30)
        stop_flows([flow])
        print("drops:", post.get_drops(), drone.get_drops())
    summary = flow.summarize_interval(start_time)
    print(summary)
    if summary["delivered"] < 0.99 * summary["sent"]:
        return [f"{summary['delivered']} of {summary['sent']} commands delivered from 10 s after the rate fell"]
    return []


run_test(check_delivery)
