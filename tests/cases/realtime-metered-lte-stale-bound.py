#!/usr/bin/env python3
"""Promise: 99.9% of commands arrive on a lossless LTE link whose delay plus jitter is under 55 ms.

The link takes 42 to 52 ms and has metered = true, so its clock samples are up to 25 s apart. The allowance for drift
then uses up the deadline, and the receiver discards 50 Hz commands that are on time. With --sparse one command is sent
every 10 s, and the sender lets about half of them expire unsent. The control sets metered = false.
"""

import json
import sys
import time

from lib.harness import run_test
from lib_realtime import IS_CONTROL, LTE, Flow, Network, stop_flows


def check_delivery():
    with Network({"lte": {**LTE, "delay_ms": 42, "jitter_ms": 10}}) as network:
        post, drone = network.nodes
        for node in network.nodes:
            node.link_texts["lte"] = f"metered = {json.dumps(not IS_CONTROL)}"
        network.start_daemons()
        time.sleep(6)
        flow = Flow("command", post, drone, rate_hz=0.1 if "--sparse" in sys.argv else 50)
        time.sleep(95)
        stop_flows([flow])
        print("sender drops:", post.get_drops(), "receiver drops:", drone.get_drops())
    summary = flow.summarize_interval()
    print(summary)
    if summary["delivered"] < 0.995 * summary["sent"]:
        return [f"{summary['delivered']} of {summary['sent']} commands delivered on a lossless link"]
    return []


run_test(check_delivery)
