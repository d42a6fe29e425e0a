#!/usr/bin/env python3
"""docs/video.md: if no main stream starts within 3 s, the small stream travels unchanged to its own port.

A camera with `fallback_ports` sends both streams to a group, or as MPEG-TS to a post with --unicast. It is off for
40 s, and returns with only its small stream, which must reach the viewer on one of the two ports. --control leaves
the earlier main stream out.
"""

import sys
import time

from lib_certified_network import IS_CONTROL, drain_socket, run_case
from lib_lab_clients import Camera, start_periodic

GROUP, MAIN_PORT, SMALL_PORT = "239.192.50.1", 5600, 5700
IS_UNICAST = "--unicast" in sys.argv


def check_small_stream(network):
    post = network.add_node("post-1", "post", ("lte",), groups=[GROUP])
    drone = network.add_node("drone-1", "drone", ("lte",), groups=[GROUP])
    drone.tables = f'[[rule]]\nclass = "video"\nports = {MAIN_PORT}\nfallback_ports = {SMALL_PORT}\n'
    network.start_emulator()
    network.connect_all(network.nodes, "lte", delay_ms=10)
    network.start_daemons()
    drone.wait_for_contact(post)
    receivers = [post.open_socket(port, GROUP) for port in (MAIN_PORT, SMALL_PORT)]

    def start_stream(port):
        sender = drone.open_socket()
        if not IS_UNICAST:
            return Camera(network.stack, sender, (GROUP, port), 200).worker
        payload = b"\x47\x01\x00\x10".ljust(188, b"\xff") * 5
        return start_periodic(network.stack, 0.04, lambda _: sender.sendto(payload, (post.address, port)))

    workers = [start_stream(port) for port in ((SMALL_PORT,) if IS_CONTROL else (MAIN_PORT, SMALL_PORT))]
    time.sleep(6)
    for worker in workers:
        worker.stop_thread()
    time.sleep(40)
    if not sum(len(drain_socket(receiver)) for receiver in receivers):
        raise RuntimeError("no video arrived at first")
    start_stream(SMALL_PORT)
    time.sleep(15)
    counts = [len(drain_socket(receiver)) for receiver in receivers]
    print(f"packets in 15 s on the main port and the small stream's port: {counts}")
    return [] if sum(counts) > 100 else ["the small stream reaches neither port"]


run_case(check_small_stream)
