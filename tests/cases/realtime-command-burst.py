#!/usr/bin/env python3
"""Promise: 99.9% of commands arrive within 80 ms on a 50 Mbit/s mesh with 20 ms of delay and 30% loss.

One flow sends 50 commands a second in bursts, far below the policer's limit: 100 of 23 bytes, or with --large 25 of
250 bytes. Only the newest 64 packets of a flow are repeated, and only one frame of them at a time, so lost commands
expire on an idle link. The control sends the same commands evenly.
"""

import sys
import time

from lib.harness import run_test
from lib_realtime import IS_CONTROL, MESH, Flow, Network, stop_flows


def check_delivery():
    size, burst_count = (250, 25) if "--large" in sys.argv else (23, 100)
    burst_count = 1 if IS_CONTROL else burst_count
    with Network({"mesh": {**MESH, "loss": 0.3}}) as network:
        post, drone = network.nodes
        network.start_daemons()
        time.sleep(6)
        flow = Flow("command", post, drone, rate_hz=50 / burst_count, size=size, burst_count=burst_count)
        time.sleep(40)
        stop_flows([flow])
        print("sender drops:", post.get_drops(), "receiver drops:", drone.get_drops())
    summary = flow.summarize_interval()
    print(summary)
    missed_count = summary["sent"] - sum(age <= 80 for age in flow.ages_ms.values())
    return [f"{missed_count} of {summary['sent']} commands missed"] if missed_count > 0.01 * summary["sent"] else []


run_test(check_delivery)
