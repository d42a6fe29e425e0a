#!/usr/bin/env python3
"""Group video must reach a viewer when the member post does not forward.

A post, a drone and a viewer list one group, and each pair has a lossless path on LTE. The post has `relay = false`.
With --control it has the default.
"""

import time

from lib_certified_network import IS_CONTROL, VIDEO_PORT, VOICE_PORT, count_deliveries, drain_socket, run_case

GROUP = "239.192.50.1"


def check_video(network):
    post = network.add_node("post-1", "post", ("lte",), groups=[GROUP], relay=IS_CONTROL)
    drone, viewer = (
        network.add_node(name, role, ("lte",), groups=[GROUP])
        for name, role in (("drone-1", "drone"), ("viewer", "crew"))
    )
    network.start_emulator()
    network.connect_all(network.nodes, "lte", delay_ms=15)
    network.start_daemons()
    viewer.wait_for_contact(post, drone)
    time.sleep(10)
    if count_deliveries(drone, viewer.open_socket(VOICE_PORT, GROUP), GROUP) < 45:
        raise RuntimeError("the drone's voice does not reach the viewer")
    post_socket, viewer_socket = (node.open_socket(VIDEO_PORT, GROUP) for node in (post, viewer))
    counts = [count_deliveries(drone, viewer_socket, GROUP, 100, 0.05) for _ in range(5)]
    print(
        f"the viewer received {counts} of 100 packets in each period of 5 s, and the post "
        f"{len(drain_socket(post_socket))} of 500"
    )
    print("the viewer's alerts:", [alert["message"] for alert in viewer.get_status()["alerts"]])
    return [f"after 20 s of video, the viewer receives {counts[-1]} of 100 packets"] if counts[-1] < 90 else []


run_case(check_video)
