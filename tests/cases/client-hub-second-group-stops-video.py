#!/usr/bin/env python3
"""A viewer must get both of a drone's video groups when the post is a member of only one.

With --control the post is a member of both.
"""

import time

from lib_lab_clients import IS_CONTROL, Camera, Lab, format_lte_scenario, measure_streams, require, run_test

GROUPS = ["239.5.0.1", "239.5.0.2"]


def test_two_groups(stack):
    node_keys = {"*": {"groups": GROUPS}, "post-1": {"groups": GROUPS if IS_CONTROL else GROUPS[:1]}}
    lab = Lab(stack, format_lte_scenario(drone_count=1, viewer_count=1), node_keys)
    receivers = [lab.open_receiver("viewer-1", 5600, group) for group in GROUPS]
    time.sleep(3)
    first_stream = Camera(stack, lab.open_socket("drone-1"), (GROUPS[0], 5600)), receivers[0]
    time.sleep(2)
    ((received_count, sent_count),) = measure_streams([first_stream], 2.5)
    require(received_count > 0.9 * sent_count, f"one stream alone delivered {received_count} of {sent_count} packets")
    second_stream = Camera(stack, lab.open_socket("drone-1"), (GROUPS[1], 5600)), receivers[1]
    time.sleep(4)
    violations = []
    for group, (received_count, sent_count) in zip(
        GROUPS, measure_streams([first_stream, second_stream], 12), strict=False
    ):
        print(f"{group}: viewer-1 received {received_count} of {sent_count} packets")
        if received_count < 0.95 * sent_count:
            violations.append(f"{group}: {received_count} of {sent_count} packets arrived on idle, lossless links")
    print("video drops of viewer-1:", lab.get_drops("viewer-1", "video"))
    return violations


run_test(test_two_groups)
