#!/usr/bin/env python3
"""Promise: no real-time packet is delivered older than max_deadline_ms, if half of the round trip is above it.

All links are symmetric and lossless. After the mesh is cut, only a satellite remains whose one-way delay exceeds
max_deadline_ms. Commands have max_deadline_ms = 250 on a 300 ms satellite. --default-settings uses voice, with its
default of 800 ms, on a 1,200 ms satellite. --control has the mesh cut from the start.
"""

import sys
import time

from lib.harness import run_test
from lib_realtime import IS_CONTROL, MESH, SATELLITE, Flow, Network, stop_flows

TRAFFIC_CLASS, MAX_DEADLINE_MS, SATELLITE_DELAY_MS = (
    ("voice", 800, 1200) if "--default-settings" in sys.argv else ("command", 250, 300)
)


def check_max_deadline():
    media = {"mesh": {**MESH, "is_cut": IS_CONTROL}, "sat": {**SATELLITE, "delay_ms": SATELLITE_DELAY_MS}}
    with Network(media) as network:
        post, drone = network.nodes
        post.extra_text = drone.extra_text = f"[class.{TRAFFIC_CLASS}]\nmax_deadline_ms = {MAX_DEADLINE_MS}"
        network.start_daemons()
        flow = Flow(TRAFFIC_CLASS, post, drone)
        start_time = time.time()
        time.sleep(8)
        network.set_link("mesh", is_cut=True)
        time.sleep(25)
        stop_flows([flow])
    print(flow.format_timeline(start_time), flow.summarize_interval(start_time))
    assert IS_CONTROL or flow.ages_ms, "no packet crossed the mesh"
    late_ages_ms = [age_ms for age_ms in flow.ages_ms.values() if age_ms > MAX_DEADLINE_MS + 10]
    if late_ages_ms:
        return [
            f"{len(late_ages_ms)} {TRAFFIC_CLASS} packets of up to {max(late_ages_ms):.0f} ms were delivered, "
            f"with max_deadline_ms = {MAX_DEADLINE_MS}"
        ]
    return []


run_test(check_max_deadline)
