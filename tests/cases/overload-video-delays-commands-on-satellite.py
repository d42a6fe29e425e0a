#!/usr/bin/env python3
"""When only the satellite link remains, commands must arrive as fast as that link allows.

The only link is the satellite: 2 Mbit/s, 300 ms each way, lossless. One node sends 50 Hz commands and the
brief's 4 Mbit/s of video. The median age of the commands must be within 50 ms of the link's delay, which is twice
the queue limit for video in docs/scheduling.md. --control sends no video.
"""

import time

from lib.harness import run_test
from lib_realtime import IS_CONTROL, SATELLITE, Flow, Network, stop_flows

MAX_MEDIAN_MS = SATELLITE["delay_ms"] + 50


def check_command_age():
    with Network({"sat": SATELLITE}) as network:
        post, drone = network.nodes
        network.start_daemons()
        time.sleep(2)
        flows = [Flow("command", drone, post)]
        if not IS_CONTROL:
            flows.append(Flow("video", drone, post, rate_hz=30, size=1100, burst_count=15))
        time.sleep(20)
        start_time = time.time()
        time.sleep(30)
        stop_flows(flows)
    summary = flows[0].summarize_interval(start_time)
    print(summary, *(flow.summarize_interval(start_time) for flow in flows[1:]), sep="\n")
    assert summary["delivered"], "no command arrived"
    violation = f"the median command age is {summary['median_ms']} ms on a link of {SATELLITE['delay_ms']} ms"
    return [violation] * (summary["median_ms"] > MAX_MEDIAN_MS)


run_test(check_command_age)
