#!/usr/bin/env python3
"""Packets stay on the satellite, late, for up to 25 s after a metered LTE link has become fast again.

LTE is congested (500 ms) from the start, beside a 300 ms satellite. Then its delay falls to 30 ms. One flow of
TRAFFIC_CLASS (default command) sends at 50 Hz. --control leaves out `metered = true`. With INITIALLY_FAST=1, LTE
starts at 30 ms.
"""

import os
import sys
import tempfile
import time

from lib.datagrams import DatagramRecorder, Flow, load_datagrams
from lib.harness import DEADLINES_MS, Fleet, run_test
from lib_record import extend_config

TRAFFIC_CLASS = os.environ.get("TRAFFIC_CLASS", "command")


def check_ages():
    with Fleet(["post", "truck"], media=("lte", "sat")) as fleet, tempfile.TemporaryDirectory() as output:
        post, truck = fleet.nodes.values()
        fleet.add_peering(post, truck)
        fleet.set_link(
            "lte",
            post,
            truck,
            delay_ms=30 if os.environ.get("INITIALLY_FAST") == "1" else 500,
            jitter_ms=10,
            rate_kbit=8000,
        )
        fleet.set_link("sat", post, truck, delay_ms=300, rate_kbit=2000)
        for node in (post, truck):
            extend_config(node)
            node.link_options["lte"]["metered"] = "--control" not in sys.argv
        fleet.start_daemons()
        with DatagramRecorder(
            [Flow(TRAFFIC_CLASS, post, [truck], 50, 1100 if TRAFFIC_CLASS == "video" else 23)], output
        ):
            time.sleep(4)
            fleet.set_link("lte", post, truck, delay_ms=500)
            time.sleep(8)
            fleet.set_link("lte", post, truck, delay_ms=30)
            recovery_time = time.monotonic()
            time.sleep(25)
        send_times, receptions = load_datagrams(output)
    ages = [
        (send_times[0, sequence] - recovery_time, (time_s - send_times[0, sequence]) * 1000)
        for _, sequence, time_s, _, _ in receptions
        if send_times[0, sequence] > recovery_time + 1
    ]
    late_times = [send_time for send_time, age in ages if age > DEADLINES_MS[TRAFFIC_CLASS]]
    print(
        f"{len(ages)} delivered from 1 s after the recovery, {len(late_times)} late, "
        f"the last at {max(late_times, default=0):.1f} s, "
        f"max age {max(age for _, age in ages):.0f} ms"
    )
    return [f"{len(late_times)} {TRAFFIC_CLASS} packets were late beside a fast link"] * bool(late_times)


run_test(check_ages)
