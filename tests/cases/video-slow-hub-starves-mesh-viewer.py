#!/usr/bin/env python3
"""docs/video.md: a viewer on the sender's mesh that gets under 85% from the hub takes the sender's stream after 4 s.

On one lossless mesh, a fast chain leads from drone-1 through crew-1 and crew-2 to the viewer. The post is next to
the viewer, and its hop to the drone's neighbor crew-3 has 400 kbit/s. The drone sends 600 kbit/s to their group.
From 10 s to 50 s, the viewer must get 85% of it. --control makes the post's hop fast.
"""

import time

from lib_certified_network import IS_CONTROL, VIDEO_PORT, run_case
from lib_lab_clients import Camera, Receiver

GROUP = "239.192.50.1"


def check_bypass(network):
    post, drone = (network.add_node(f"{role}-1", role, groups=[GROUP]) for role in ("post", "drone"))
    first, second, viewer, third = (network.add_node(f"crew-{index}", groups=[GROUP]) for index in (1, 2, 9, 3))
    network.start_emulator()
    network.connect_chain([third, drone, first, second, viewer, post])
    network.set_link(third, post, rate_kbit=50_000 if IS_CONTROL else 400)
    network.start_daemons()
    time.sleep(5)
    receiver = Receiver(network.stack, viewer.open_socket(VIDEO_PORT, GROUP))
    camera = Camera(network.stack, drone.open_socket(), (GROUP, VIDEO_PORT), 600)
    start_time = time.monotonic()
    time.sleep(51)
    counts = [camera.measure_delivery(receiver, start_time + when, start_time + when + 2) for when in range(0, 50, 2)]
    percentages = [100 * received_count // sent_count for received_count, sent_count in counts]
    print(f"percent delivered in each 2 s: {percentages}")
    mean = sum(percentages[5:]) / len(percentages[5:])
    return [f"the viewer got {mean:.0f}% from 10 s to 50 s"] if mean < 85 else []


run_case(check_bypass)
