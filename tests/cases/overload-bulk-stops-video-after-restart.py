#!/usr/bin/env python3
"""An upload that starts just after the sender's restart can stop a 1.3 Mbit/s video stream for seconds.

It is a race, so the sender restarts RESTART_COUNT times. --control posts nothing.
"""

import collections
import os
import random
import re
import sys
import tempfile
import time

from lib.datagrams import DatagramRecorder, Flow, load_datagrams, summarize_flow
from lib.harness import Fleet, run_test

MEDIA = {
    "mesh": {"delay_ms": 20, "rate_kbit": 50000},
    "lte": {"delay_ms": 35, "jitter_ms": 10, "rate_kbit": 20000},
    "sat": {"delay_ms": 300, "rate_kbit": 2000},
}
RESTART_COUNT = int(os.environ.get("RESTART_COUNT", 36))


def check_video():
    with Fleet(["truck", "post"], media=tuple(MEDIA), disk_mib=1500) as fleet, tempfile.TemporaryDirectory() as output:
        truck, post = fleet.nodes.values()
        fleet.add_peering(truck, post)
        for medium, settings in MEDIA.items():
            fleet.set_link(medium, truck, post, **settings)
        fleet.start_daemons()
        intervals, shed_reasons = [], collections.Counter()
        with DatagramRecorder([Flow("video", truck, [post], 150, 1100)], output):
            for _ in range(RESTART_COUNT):
                truck.kill_daemon()
                assert truck.start_daemon()
                start_time = time.monotonic()
                intervals.append((start_time + 0.5, start_time + 6))
                time.sleep(random.uniform(0.2, 1.2))
                for _ in range(0 if "--control" in sys.argv else 10):
                    truck.post_message(post, "log", bytes(1_000_000))
                while time.monotonic() < start_time + 6.3:
                    time.sleep(0.5)
                    shed_reasons.update(
                        re.findall(rb'"shed\w*reason":"([^"]+)"', truck.send_request("GET", "/v1/status")[2])
                    )
        record = load_datagrams(output)
    gaps_s = [summarize_flow(0, *record, *interval)["max_gap_s"] for interval in intervals]
    print(f"gaps above 0.3 s in {RESTART_COUNT} restarts:", [gap for gap in gaps_s if gap > 0.3], dict(shed_reasons))
    return [f"no video arrived for {gap} s" for gap in gaps_s if gap > 1]


run_test(check_video)
