#!/usr/bin/env python3
"""A viewer must get the group video of every sender while the links have capacity.

36 cameras on LTE each send 4 kbit/s of class `video` to a group that a post and one viewer list.
With --control, 32 of them send.
"""

import collections
import socket
import time

from lib_certified_network import IS_CONTROL, VIDEO_PORT, drain_socket, run_case

GROUP, CAMERA_GROUP, SENDER_COUNT = "239.192.50.1", "239.192.41.1", 32 if IS_CONTROL else 36


def check_cameras(network):
    post = network.add_node("post-1", "post", ("lte",), groups=[GROUP])
    viewer = network.add_node("viewer", media=("lte",), groups=[GROUP])
    cameras = [network.add_node(f"camera-{index}", media=("lte",), groups=[CAMERA_GROUP]) for index in range(36)]
    network.start_emulator()
    network.connect_all(network.nodes, "lte", delay_ms=15)
    network.start_daemons()
    time.sleep(15)
    receiver_sockets = [node.open_socket(VIDEO_PORT, GROUP) for node in (post, viewer)]
    camera_sockets = [camera.open_socket() for camera in cameras[:SENDER_COUNT]]
    for camera, camera_socket in zip(cameras, camera_sockets, strict=False):
        camera_socket.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton(camera.address))
    for _ in range(5):
        for _ in range(25):
            for index, camera_socket in enumerate(camera_sockets):
                camera_socket.sendto((b"%d " % index).ljust(100, b"x"), (GROUP, VIDEO_PORT))
            time.sleep(0.2)
        counts = [
            collections.Counter(payload.split()[0] for payload in drain_socket(receiver))
            for receiver in receiver_sockets
        ]
    post_count, viewer_count = map(len, counts)
    if post_count < SENDER_COUNT:
        raise RuntimeError(f"the post receives only {post_count} of {SENDER_COUNT} streams")
    print("the viewer's alerts:", [alert["message"] for alert in viewer.get_status()["alerts"]])
    return (
        [f"after 20 s the viewer receives {viewer_count} of {SENDER_COUNT} streams"]
        if viewer_count < SENDER_COUNT
        else []
    )


run_case(check_cameras)
