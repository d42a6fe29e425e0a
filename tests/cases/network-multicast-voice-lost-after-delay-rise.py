#!/usr/bin/env python3
"""Multicast voice and positions are dropped on an idle, lossless 20 Mbit/s link after its delay rises.

The link changes from 12 ms with 3 ms of jitter to 35 ms with 24 ms.
One talker sends one 50 Hz voice channel and POSITION_HZ positions to one member. --control leaves the link unchanged.
"""

import os
import sys
import tempfile
import time

from lib.datagrams import DatagramRecorder, Flow, load_datagrams, summarize_flow
from lib.harness import Fleet, run_test

DELAY_MS, JITTER_MS, POSITION_HZ, VOICE_COUNT = (
    int(os.environ.get(name, value))
    for name, value in (("DELAY_MS", 35), ("JITTER_MS", 24), ("POSITION_HZ", 10), ("VOICE_COUNT", 1))
)
GROUP_ADDRESS = "239.192.41.1"


def check_delivery():
    with Fleet(["talker", "member"]) as fleet, tempfile.TemporaryDirectory() as output:
        talker, member = fleet.nodes.values()
        fleet.add_peering(talker, member)
        fleet.set_link(
            "mesh",
            talker,
            member,
            delay_ms=int(os.environ.get("INITIAL_DELAY_MS", 12)),
            jitter_ms=int(os.environ.get("INITIAL_JITTER_MS", 3)),
            rate_kbit=20000,
        )
        talker.groups = member.groups = [GROUP_ADDRESS]
        fleet.start_daemons()
        time.sleep(4)
        address = None if "--unicast" in sys.argv else GROUP_ADDRESS
        flows = [Flow("position", talker, [member], POSITION_HZ, 200, address)] + [
            Flow("voice", talker, [member], 50, 80, address)
        ] * VOICE_COUNT
        with DatagramRecorder(flows, output):
            time.sleep(5)
            if "--control" not in sys.argv:
                fleet.set_link("mesh", talker, member, delay_ms=DELAY_MS, jitter_ms=JITTER_MS)
            start_time = time.monotonic() + 3
            time.sleep(28)
        record = load_datagrams(output)
    violations = []
    for index, flow in enumerate(flows[:2]):
        summary = summarize_flow(index, *record, start_time)
        print(flow.traffic_class, f"{summary['delivered_count']} of {summary['sent_count']} delivered")
        if summary["delivered_count"] < 0.97 * summary["sent_count"]:
            violations.append(f"{flow.traffic_class} packets were lost on a lossless link")
    return violations


run_test(check_delivery)
