#!/usr/bin/env python3
"""Promises: multicast in the other classes reaches each member by unicast.

The post sends 3 members on an idle, lossless 50 Mbit/s mesh a burst of 50 datagrams of 1,000 bytes every 5 s, in the
default class. Each member must get 99%. --video sends 2 Mbit/s of RTP instead, of which 90% of the frames must be
decodable. --control sends a copy to each member's own address.
"""

import sys
import time

from lib.harness import run_test
from lib_clients import BROADCAST_MESH, IS_CONTROL, TAK_GROUP, Lab, Recorder, RtpStream, iterate_at_rate

MEMBER_COUNT, IS_VIDEO = 3, "--video" in sys.argv
PORT = 5600 if IS_VIDEO else 9000


def build_scenario(medium):
    name = medium.split(chr(34))[1]
    return f"""duration_s = 900
group = [{{ name = "drone", count = {MEMBER_COUNT}, media = ["{name}"] }}, {{ name = "post", media = ["{name}"] }}]
medium = [{medium}]
peering = [{{ nodes = "drone", peers = "post" }}]
"""


def join_group(lab):
    """Returns post-1 and the list of drones, all members of TAK_GROUP."""
    post, drones = lab.get_node("post-1"), [lab.get_node(f"drone-{index + 1}") for index in range(MEMBER_COUNT)]
    for node in [post, *drones]:
        node.reload_config(groups=[TAK_GROUP])
    post.wait_for_peers()
    time.sleep(4)
    return post, drones


def check_members():
    with Lab(build_scenario(BROADCAST_MESH)) as lab:
        post, drones = join_group(lab)
        recorders, sender = [Recorder(drone.open_socket(PORT, TAK_GROUP)) for drone in drones], post.open_socket()
        addresses = [drone.address for drone in drones] if IS_CONTROL else [TAK_GROUP]
        streams = [RtpStream(sender, (address, PORT)) for address in addresses]
        for tick in iterate_at_rate(30, 20):
            for stream in streams:
                if IS_VIDEO:
                    stream.send_frame(2_000_000 // 8 // 30 * (3 if tick % 30 == 0 else 1), tick % 30 == 0)
                elif tick % 150 == 0:
                    for _ in range(50):
                        sender.sendto(bytes(1000), stream.destination)
        time.sleep(2)
        ratios = [
            sum(streams[index % len(streams)].list_decodable_frames(recorder.take_payloads())) / 600
            if IS_VIDEO
            else len(recorder.arrivals) / 200
            for index, recorder in enumerate(recorders)
        ]
        print(
            "by member:",
            [f"{ratio:.0%}" for ratio in ratios],
            post.get_class_counters("video" if IS_VIDEO else "default"),
        )
        min_ratio = 0.9 if IS_VIDEO else 0.99
        return [f"expected {min_ratio:.0%} at each member, got {min(ratios):.0%}"] * (min(ratios) < min_ratio)


run_test(check_members)
