#!/usr/bin/env python3
"""Two streams of equal priority must take turns on a link that carries one of them.

One drone sends both 1.5 Mbit/s streams to the post, whose link carries 2.6 Mbit/s. With --control two drones send them.
"""

import time

from lib_lab_clients import IS_CONTROL, Camera, Lab, format_lte_scenario, measure_streams, run_test

PORTS = [5600, 5602]


def test_turns(stack):
    lab = Lab(stack, format_lte_scenario(drone_count=2, viewer_count=1).replace('wired = "post"', 'wired = "viewer"'))
    lab.run_lab("set", "lte", "rate_kbit=2600", "--nodes", "post-1")
    time.sleep(3)
    streams = []
    for port, drone in zip(PORTS, ["drone-1", "drone-2" if IS_CONTROL else "drone-1"], strict=False):
        receiver = lab.open_receiver("post-1", port)
        streams.append((Camera(stack, lab.open_socket(drone), (lab.get_address("post-1"), port), 1500), receiver))
    time.sleep(10)
    counts = dict(zip(PORTS, measure_streams(streams, 75), strict=False))
    print("(received, sent) packets by port:", counts)
    return [
        f"the stream to port {port} delivered {received_count} of {sent_count} packets in 75 s"
        for port, (received_count, sent_count) in counts.items()
        if received_count < 0.1 * sent_count
    ]


run_test(test_turns)
