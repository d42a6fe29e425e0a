#!/usr/bin/env python3
"""Viewers must get a drone's group video while 34 members send RTCP receiver reports to the group.

Each report goes to port 5601 every 3 s, as RFC 3550 has multicast receivers do. With --control 30 members send them.
"""

import struct
import time

from lib_lab_clients import (
    IS_CONTROL,
    Camera,
    Lab,
    format_lte_scenario,
    measure_streams,
    require,
    run_test,
    start_periodic,
)

GROUP = "239.5.0.1"
VIEWER_COUNT = 34
NODES = ["post-1", "viewer-1", "viewer-2"]


def test_receiver_reports(stack):
    lab = Lab(stack, format_lte_scenario(drone_count=1, viewer_count=VIEWER_COUNT), {"*": {"groups": [GROUP]}})
    sockets = [lab.open_socket(f"viewer-{index + 1}") for index in range(30 if IS_CONTROL else VIEWER_COUNT)]
    receivers = [lab.open_receiver(node, 5600, GROUP) for node in NODES]
    time.sleep(4)

    def send_report(index):
        ssrc = index % len(sockets)
        sockets[ssrc].sendto(struct.pack("!BBHI", 0x80, 201, 1, ssrc), (GROUP, 5601))

    start_periodic(stack, 3 / len(sockets), send_report)
    time.sleep(10)
    camera = Camera(stack, lab.open_socket("drone-1"), (GROUP, 5600), rate_kbit=100)
    time.sleep(5)
    counts = dict(zip(NODES, measure_streams([(camera, receiver) for receiver in receivers], 15), strict=False))
    print("(received, sent) packets:", counts)
    require(counts["post-1"][0] > 0.8 * counts["post-1"][1], "post-1 did not receive the video")
    return [
        f"{node} received {received_count} of {sent_count} packets"
        for node, (received_count, sent_count) in counts.items()
        if received_count < 0.8 * sent_count
    ]


run_test(test_receiver_reports)
