#!/usr/bin/env python3
"""With certificates, group video and `default` packets must reach every member.

`kestrel fleet` writes a post, a drone and a viewer on lossless LTE, with `[defaults] peers = "post-*"`. All three list
one group, to which the drone sends. With --control the fleet has no `peers` key.
"""

import time

from lib_certified_network import DEFAULT_PORT, IS_CONTROL, VIDEO_PORT, VOICE_PORT, count_deliveries, run_case

GROUP = "239.192.50.1"


def check_classes(network):
    network.add_node("post-1", "post", ("lte",), groups=[GROUP])
    drone = network.add_node("drone-1", "drone", ("lte",), groups=[GROUP])
    viewer = network.add_node("engine-1", media=("lte",), groups=[GROUP])
    print("kestrel fleet warns:", repr(network.generate_fleet("" if IS_CONTROL else '[defaults]\npeers = "post-*"\n')))
    network.start_emulator()
    network.connect_all(network.nodes, "lte", delay_ms=15)
    network.start_daemons()
    time.sleep(10)
    if count_deliveries(drone, viewer.open_socket(VOICE_PORT, GROUP), GROUP) < 45:
        raise RuntimeError("the drone's voice does not reach the viewer")
    violations = []
    for class_name, port in (("video", VIDEO_PORT), ("default", DEFAULT_PORT)):
        receiver_socket = viewer.open_socket(port, GROUP)
        counts = [count_deliveries(drone, receiver_socket, GROUP, 100, 0.04) for _ in range(4)]
        if counts[-1] < 90:
            violations.append(f"the viewer receives {counts} of 100 {class_name} packets in each period of 4 s")
    print("the viewer's alerts:", [alert["message"] for alert in viewer.get_status()["alerts"]])
    return violations


run_case(check_classes)
