#!/usr/bin/env python3
"""Promise: commands go before positions, and copies never exceed a path's rate.

Fault: broadcast frames bypass congestion control, and each is sent at least twice. A TAK feed of 384 kbit/s (80
events of 600 bytes a second) on a lossless 1 Mbit/s mesh with `broadcast` fills the mesh's queue, and most commands
miss 80 ms. --control sets no `broadcast`: the same feed then arrives in full, and so does every command.
"""

import json
import struct
import time

from lib.harness import run_test
from lib_clients import (
    IS_CONTROL,
    TAK_GROUP,
    TAK_PORT,
    Lab,
    Recorder,
    build_event,
    build_mavlink_frame,
    build_pair_scenario,
    iterate_at_rate,
)

DURATION_S = 20
MEDIUM = (
    f'{{ name = "mesh", type = "shared", rate_kbit = 1000, delay_ms = 10, broadcast = {json.dumps(not IS_CONTROL)} }}'
)


def check_commands():
    with Lab(build_pair_scenario(MEDIUM)) as lab:
        drone, post = lab.get_pair(groups=[TAK_GROUP])
        positions, commands = Recorder(drone.open_socket(TAK_PORT, TAK_GROUP)), Recorder(drone.open_socket(14550))
        sender = post.open_socket()
        for index in iterate_at_rate(400, DURATION_S):
            if index % 8 == 0:
                sender.sendto(build_mavlink_frame(69, struct.pack("d3x", time.monotonic())), (drone.address, 14550))
            if index % 5 == 0:
                sender.sendto(build_event(f"track-{index}", index, 600), (TAK_GROUP, TAK_PORT))
        time.sleep(2)
        on_time_ratio = sum(
            arrival_time - struct.unpack_from("d", payload, 10)[0] < 0.08 for arrival_time, payload in commands.arrivals
        ) / (50 * DURATION_S)
        print(
            f"commands on time: {on_time_ratio:.1%}; positions: {len(positions.arrivals)} of {80 * DURATION_S}; "
            f"sent bytes: {post.get_status()['links'][0]['sent_bytes']}"
        )
        return [f"expected at least 99% of commands within 80 ms, got {on_time_ratio:.1%}"] * (on_time_ratio < 0.99)


run_test(check_commands)
