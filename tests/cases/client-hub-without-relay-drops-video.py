#!/usr/bin/env python3
"""Viewers with a direct path to a drone must get its group video when the post has `relay = false`.

With --control the post has `relay = true`.
"""

import time

from lib_lab_clients import IS_CONTROL, Camera, Lab, format_lte_scenario, measure_streams, require, run_test

GROUP = "239.5.0.1"
NODES = ["post-1", "viewer-1", "viewer-2"]


def test_post_without_relay(stack):
    node_keys = {"*": {"groups": [GROUP]}, "post-1": {"relay": IS_CONTROL}}
    lab = Lab(stack, format_lte_scenario(drone_count=1, viewer_count=2), node_keys)
    for viewer in NODES[1:]:
        lab.run_cli("drone-1", "wait", viewer, "--timeout", 15)
    receivers = [lab.open_receiver(node, 5600, GROUP) for node in NODES]
    time.sleep(3)
    camera = Camera(stack, lab.open_socket("drone-1"), (GROUP, 5600))
    time.sleep(5)
    counts = measure_streams([(camera, receiver) for receiver in receivers], 10)
    require(counts[0][0] > 0.9 * counts[0][1], f"post-1 received (count, total) = {counts[0]}")
    violations = []
    for node, (received_count, sent_count) in zip(NODES, counts, strict=False):
        print(f"{node} received {received_count} of {sent_count} packets; alerts: {lab.get_status(node)['alerts']}")
        if received_count < 0.95 * sent_count:
            violations.append(f"{node} received {received_count} of {sent_count} packets on idle, lossless links")
    return violations


run_test(test_post_without_relay)
