#!/usr/bin/env python3
"""Promise: when only the satellite remains, commands and positions are still delivered.

The node has one uplink, through a router that fails over from LTE (30 to 40 ms) to a satellite (270 to 330 ms). The
jitter prevents the adoption of the new round trip, so the path stays fast, nothing is stretched and no command arrives.
With --positions the satellite has a constant 300 ms. The new round trip is then adopted, but the clock bound still uses
the lowest one, and no position arrives any more. The control starts on the satellite.
"""

import sys
import time

from lib.harness import run_test
from lib_realtime import IS_CONTROL, LTE, SATELLITE, Flow, Network, stop_flows

CHECKS_POSITIONS = "--positions" in sys.argv


def check_delivery():
    satellite = {**SATELLITE, "jitter_ms": 0} if CHECKS_POSITIONS else {**SATELLITE, "delay_ms": 270, "jitter_ms": 60}
    with Network({"wan": satellite if IS_CONTROL else LTE}) as network:
        post, drone = network.nodes
        network.start_daemons()
        flows = [Flow("command", post, drone), Flow("position", drone, post, rate_hz=5, size=100)]
        time.sleep(8)
        network.set_link("wan", **satellite)
        switch_time = time.time()
        time.sleep(45)
        stop_flows(flows)
        print("drops:", post.get_drops(), drone.get_drops())
    flow = flows[1 if CHECKS_POSITIONS else 0]
    summary = flow.summarize_interval(switch_time)
    print(flow.name, summary)
    if summary["max_gap_s"] > 6:
        return [f"{flow.name}: nothing was delivered for {summary['max_gap_s']} s on a lossless satellite"]
    return []


run_test(check_delivery)
