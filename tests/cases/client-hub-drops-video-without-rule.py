#!/usr/bin/env python3
"""Viewers must get a group's raw H.264 that a rule on the camera's node puts into the class `video`.

With --control every node has the rule.
"""

import subprocess
import time

from lib_lab_clients import IS_CONTROL, Lab, format_lte_scenario, require, run_test

GROUP, PORT = "239.5.0.1", 9000
RULE = f'[[rule]]\nclass = "video"\nports = {PORT}'
ENCODER = (
    "ffmpeg -nostdin -loglevel error -re -f lavfi -i testsrc=size=320x180:rate=25 -t 10 -pix_fmt yuv420p -c:v libx264 "
    f"-preset ultrafast -tune zerolatency -g 25 -f h264 udp://{GROUP}:{PORT}?pkt_size=1200"
)


def test_rule_on_sender(stack):
    tables = {"*" if IS_CONTROL else "drone-1": RULE}
    lab = Lab(stack, format_lte_scenario(drone_count=1, viewer_count=2), {"*": {"groups": [GROUP]}}, tables)
    receivers = {node: lab.open_receiver(node, PORT, GROUP) for node in ("post-1", "viewer-1", "viewer-2")}
    time.sleep(4)
    encoder = lab.start_program("drone-1", *ENCODER.split(), stdout=subprocess.DEVNULL)
    require(encoder.wait(40) == 0, "ffmpeg failed")
    time.sleep(1)
    counts = {node: len(receiver.records) for node, receiver in receivers.items()}
    print("datagrams received:", counts, "video drops of post-1:", lab.get_drops("post-1", "video"))
    require(counts["post-1"] >= 200, f"post-1 received only {counts['post-1']} datagrams")
    return [
        f"{node} received {count} datagrams, and post-1 {counts['post-1']}"
        for node, count in counts.items()
        if count < 0.7 * counts["post-1"]
    ]


run_test(test_rule_on_sender)
