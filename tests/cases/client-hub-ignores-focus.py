#!/usr/bin/env python3
"""The focused drone's group video must go first to a viewer whose link carries one of two streams.

With --control the post is no member of the group, so each drone sends to the viewer itself.
"""

import time

from lib_lab_clients import IS_CONTROL, Camera, Lab, format_lte_scenario, measure_streams, run_test

GROUP = "239.5.0.1"
DRONES = ["drone-1", "drone-2"]


def test_focus(stack):
    node_keys = {"*": {"groups": [GROUP]}, "post-1": {"groups": ["239.5.0.9" if IS_CONTROL else GROUP]}}
    lab = Lab(stack, format_lte_scenario(drone_count=2, viewer_count=1), node_keys)
    lab.run_lab("set", "lte", "rate_kbit=2600", "--nodes", "viewer-1")
    time.sleep(3)
    streams = []
    for index, drone in enumerate(DRONES):
        port = 5600 + 2 * index
        receiver = lab.open_receiver("viewer-1", port, GROUP)
        streams.append((Camera(stack, lab.open_socket(drone), (GROUP, port), rate_kbit=1500), receiver))
    time.sleep(15)
    violations = []
    for index, drone in enumerate(DRONES):
        print(lab.run_cli("post-1", "video", "focus", drone).stdout.strip())
        time.sleep(5)
        counts = measure_streams(streams, 12)
        print("(received, sent) packets at viewer-1:", dict(zip(DRONES, counts, strict=False)))
        received_count, sent_count = counts[index]
        if received_count < 0.75 * sent_count:
            violations.append(
                f"{drone} has the focus and delivered {received_count} of {sent_count} packets, "
                f"while {DRONES[1 - index]} delivered {counts[1 - index][0]}"
            )
    return violations


run_test(test_focus)
