#!/usr/bin/env python3
"""Promise: a group packet is delivered once.

Fault: two nodes that set `lan` on one Ethernet (a post and its standby) each read the other's LAN output as new LAN
input, so one datagram of a tablet circulates without end. --control sets `lan` on one node only.
"""

import time

from lib.harness import run_test
from lib_clients import IS_CONTROL, MESH, TAK_GROUP, TAK_PORT, Lab, Recorder, allow_prefix, build_event

SCENARIO = f"""duration_s = 600
group = [{{ name = "drone", media = ["mesh"] }}, {{ name = "post", count = 2, media = ["mesh"] }}]
medium = [{MESH}]
peering = [{{ nodes = ["drone", "post"], peers = "post" }}]
"""


def check_copies():
    with Lab(SCENARIO) as lab:
        drone, *posts = nodes = [lab.get_node(name) for name in ("drone-1", "post-1", "post-2")]
        tablet = lab.create_lan("192.168.7", *posts)
        for node in nodes:
            options = {"lan": "eth0"} if node in posts[: 1 if IS_CONTROL else 2] else {}
            node.reload_config(
                [allow_prefix(post, "192.168.7.0/24") for post in posts if post is not node],
                groups=[TAK_GROUP],
                **options,
            )
        drone.wait_for_peers()
        time.sleep(4)
        recorder = Recorder(drone.open_socket(TAK_PORT, TAK_GROUP))
        tablet.open_socket().sendto(build_event("chat-1", 0, 400, "b-t-f", "<__chat/>"), (TAK_GROUP, TAK_PORT))
        time.sleep(10)
        assert recorder.arrivals, "the datagram did not arrive"
        copy_count, duration_s = len(recorder.arrivals), recorder.arrivals[-1][0] - recorder.arrivals[0][0]
        print(f"copy_count={copy_count} over {duration_s:.1f} s")
        return [f"expected 1 copy of the tablet's datagram at drone-1, got {copy_count}"] * (copy_count != 1)


run_test(check_copies)
