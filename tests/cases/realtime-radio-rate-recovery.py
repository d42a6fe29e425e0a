#!/usr/bin/env python3
"""Promise: a lossless 64 kbit/s radio delivers 99.9% of 50 Hz commands.

The radio's throughput falls to 10 kbit/s for 6 s, as under interference, and then recovers fully. The daemon keeps its
pacer at the low rate for 60 s, and then raises it by 1% a second, so about half of the commands expire on an idle
radio for over a minute. The control cuts the radio for the 6 s instead.
"""

import time

from lib.harness import run_test
from lib_realtime import IS_CONTROL, RADIO, Flow, Network, stop_flows


def check_delivery():
    with Network({"radio": {**RADIO, "queue_ms": 2000}}) as network:
        post, drone = network.nodes
        network.start_daemons()
        flow = Flow("command", post, drone)
        time.sleep(8)
        network.set_link("radio", **({"is_cut": True} if IS_CONTROL else {"rate_kbit": 10}))
        time.sleep(6)
        network.set_link("radio", is_cut=False, **RADIO)
        time.sleep(5)
        start_time = time.time()
        time.sleep(40)
        stop_flows([flow])
        print("drops:", post.get_drops(), drone.get_drops())
    summary = flow.summarize_interval(start_time)
    print(summary)
    if summary["delivered"] < 0.99 * summary["sent"]:
        return [f"{summary['delivered']} of {summary['sent']} commands delivered 5 to 45 s after the radio recovered"]
    return []


run_test(check_delivery)
